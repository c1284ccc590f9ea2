//! The errors with which a node speaks of a request's fate, and not of its keys. Nodes and gateways classify them here
//! and nowhere else.
//!
//! A script can write, and then fail in the very words of such an error. So [`ScriptErrorMarks`] says whose they are.

/// What a gateway takes off a script's error before it passes that on.
pub const SCRIPT_ERROR_PREFIX: &str = "SCRIPTERROR ";

/// An error of a node after which nothing has changed, and another try may succeed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The slot has another owner.
    Moved,
    /// The request must come again after `ASKING`.
    Ask,
    /// The slot cannot be served just now.
    Unavailable,
    /// The node lacks the script.
    NoScript,
    /// An earlier request of the batch was refused.
    Skipped,
    /// The request would hold up the others on a shared link.
    LongRequest,
    /// The node takes no more messages, and none that it has taken can still be overtaken.
    Leaving,
    /// The transaction may have left a broken watch on another link, unless the client of that link is soon heard of.
    WatchInDoubt,
    /// The request would publish, though its stamp says that it does not.
    Undeclared,
    /// The read must come again with no ticket.
    Unkept,
}

impl Refusal {
    /// The refusal that the code of `error` names, if any.
    pub fn of(error: &[u8]) -> Option<Self> {
        ErrorCode::of(error)?.refusal
    }
}

/// What an error says of its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// This try has not run, and has left no receipt. That says nothing of other tries.
    Refused,
    /// This try may have run.
    Unknown,
    /// It has run, and its reply is gone.
    Done,
    /// This is the request's answer, which a receipt may back.
    Answered,
}

/// One kind of such errors.
#[derive(Clone, Copy, Debug)]
pub struct ErrorCode {
    words: &'static str,
    /// What has become of the request.
    pub fate: Fate,
    /// How a gateway sends the request again, if it does.
    pub refusal: Option<Refusal>,
    /// Whether the statistics count the request as rejected, and not as a call.
    pub is_rejection: bool,
}

const fn code(words: &'static str, fate: Fate) -> ErrorCode {
    ErrorCode { words, fate, refusal: None, is_rejection: false }
}

/// The first that matches counts.
const CODES: &[ErrorCode] = &[
    code("MOVED", Fate::Refused).retried(Refusal::Moved).rejecting(),
    code("ASK", Fate::Refused).retried(Refusal::Ask).rejecting(),
    code("TRYAGAIN", Fate::Refused).retried(Refusal::Unavailable).rejecting(),
    code("CLUSTERDOWN", Fate::Refused).retried(Refusal::Unavailable).rejecting(),
    code("NOREPLICAS", Fate::Refused).retried(Refusal::Unavailable).rejecting(),
    code("OVERLOADED", Fate::Refused).rejecting(),
    code("OOM", Fate::Refused).rejecting(),
    code("LOADING", Fate::Refused),
    code("NOSCRIPT", Fate::Refused).retried(Refusal::NoScript),
    code("NOAUTH", Fate::Refused),
    code("NOPERM", Fate::Refused),
    code("EXECABORT", Fate::Refused),
    code("CROSSSLOT", Fate::Answered).rejecting(),
    code("UNCERTAIN forgotten", Fate::Refused),
    code("UNCERTAIN", Fate::Unknown),
    code("SUPERSEDED", Fate::Refused),
    code("ERR ticket ahead", Fate::Refused),
    code("ERR invalid ticket", Fate::Refused),
    code("ERR nothing was popped", Fate::Refused),
    code("DONE", Fate::Done),
    // Only a gateway's link gets the rest.
    code("SKIPPED", Fate::Refused).retried(Refusal::Skipped),
    code("LONGREQUEST", Fate::Refused).retried(Refusal::LongRequest),
    code("LEAVING", Fate::Refused).retried(Refusal::Leaving),
    code("WATCHDOUBT", Fate::Refused).retried(Refusal::WatchInDoubt),
    code("UNDECLARED", Fate::Refused).retried(Refusal::Undeclared),
    code("UNKEPT", Fate::Answered).retried(Refusal::Unkept),
    code("UNRUN", Fate::Answered),
    code("SCRIPTERROR", Fate::Answered),
];

impl ErrorCode {
    const fn retried(self, refusal: Refusal) -> Self {
        Self { refusal: Some(refusal), ..self }
    }

    const fn rejecting(self) -> Self {
        Self { is_rejection: true, ..self }
    }

    /// The code that `error` begins with, if any.
    pub fn of(error: &[u8]) -> Option<&'static Self> {
        CODES.iter().find(|code| {
            let rest = error.strip_prefix(code.words.as_bytes());
            rest.is_some_and(|rest| !rest.first().is_some_and(u8::is_ascii_alphabetic))
        })
    }
}

impl Fate {
    /// What an error of a node's own says.
    pub fn of(error: &[u8]) -> Self {
        ErrorCode::of(error).map_or(Self::Answered, |code| code.fate)
    }

    /// Whether no receipt backs the error, so that it says nothing of a request's earlier tries.
    pub fn leaves_no_receipt(self) -> bool {
        matches!(self, Self::Refused | Self::Unknown)
    }
}

/// Which of a script's errors get [`SCRIPT_ERROR_PREFIX`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ScriptErrorMarks {
    /// The client gets what Redis would give.
    #[default]
    None,
    /// Those that begin with an [`ErrorCode`], since a client with a ticket acts on these. It only passes `CROSSSLOT` on.
    Ambiguous,
    /// A gateway also learns from the mark that the node has the script.
    All,
}

impl ScriptErrorMarks {
    /// What goes before a script's `error`.
    pub fn prefix_of(self, error: &[u8]) -> &'static str {
        let is_marked = match self {
            Self::None => false,
            Self::Ambiguous => ErrorCode::of(error).is_some_and(|code| code.words != "CROSSSLOT"),
            Self::All => true,
        };
        if is_marked { SCRIPT_ERROR_PREFIX } else { "" }
    }

    /// The reply for a script's `error`, which has no mark and no line end.
    pub fn reply_of(self, error: &[u8]) -> Vec<u8> {
        [b"-", self.prefix_of(error).as_bytes(), error, b"\r\n"].concat()
    }
}
