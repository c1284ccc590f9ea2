//! A reply that a test must look at.

use std::fmt;
use std::ops::Deref;

use resp::RespReply;

/// A reply as text, which is used like a `String`. An error starts with `-`.
///
/// It is a type of its own so that the compiler refuses a test that drops it, and so would miss a refusal.
#[must_use = "it may be an error: check it, or use `require` or `require_replies`"]
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReplyText {
    text: String,
    is_error: bool,
}

impl ReplyText {
    pub(crate) fn of(reply: &RespReply<'_>) -> Self {
        let text = match reply {
            RespReply::Error(error) => format!("-{}", String::from_utf8_lossy(error)),
            RespReply::Simple(text) | RespReply::Bulk(text) => String::from_utf8_lossy(text).into(),
            RespReply::Integer(number) => number.to_string(),
            other => format!("{other:?}"),
        };
        Self { text, is_error: matches!(reply, RespReply::Error(_)) }
    }

    /// The text, or an error if the reply is one.
    pub fn accepted(self) -> anyhow::Result<String> {
        anyhow::ensure!(!self.is_error, "the reply is {:.200}", self.text);
        Ok(self.text)
    }
}

impl Deref for ReplyText {
    type Target = String;

    fn deref(&self) -> &String {
        &self.text
    }
}

impl From<ReplyText> for String {
    fn from(reply: ReplyText) -> Self {
        reply.text
    }
}

macro_rules! compare_with {
    ($($text:ty),*) => {$(
        impl PartialEq<$text> for ReplyText {
            fn eq(&self, text: &$text) -> bool {
                self.text[..] == text[..]
            }
        }
    )*};
}

compare_with!(str, &str, String, &String);

impl fmt::Display for ReplyText {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.text, out)
    }
}

impl fmt::Debug for ReplyText {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&self.text, out)
    }
}
