//! How an operator names a store.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

/// A directory or a bucket. It is written in a form that means the same on every machine.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoreUrl {
    /// `file:///PATH`, or a path alone. It is absolute.
    Directory(PathBuf),
    /// `s3://BUCKET/PREFIX`.
    Bucket {
        /// The bucket.
        name: String,
        /// The folder within it, which may be empty.
        prefix: String,
    },
}

impl FromStr for StoreUrl {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let advice = || "write a directory, or s3://BUCKET/PREFIX".to_owned();
        match text.split_once("://").unwrap_or(("file", text)) {
            _ if text.len() > 1000 || text.contains(char::is_control) => Err(advice()),
            ("file", path) => {
                let path = std::path::absolute(path).map_err(|_| advice())?;
                Ok(Self::Directory(path.components().collect()))
            }
            ("s3", rest) if rest.contains(['@', '?']) => {
                Err("give the bucket's credentials and endpoint in AWS_* variables, not in its URL"
                    .to_owned())
            }
            ("s3", rest) if !rest.is_empty() && !rest.starts_with('/') => {
                let (name, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                Ok(Self::Bucket { name: name.into(), prefix: prefix.trim_matches('/').into() })
            }
            _ => Err(advice()),
        }
    }
}

impl fmt::Display for StoreUrl {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Directory(path) => write!(out, "{}", path.display()),
            Self::Bucket { name, prefix } if prefix.is_empty() => write!(out, "s3://{name}"),
            Self::Bucket { name, prefix } => write!(out, "s3://{name}/{prefix}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_has_one_spelling_and_no_credentials() {
        let spelled = |text: &str| text.parse::<StoreUrl>().map(|url| url.to_string());
        assert_eq!(spelled("file:///a/b/").as_deref(), Ok("/a/b"));
        assert_eq!(spelled("s3://bucket/a/b/").as_deref(), Ok("s3://bucket/a/b"));
        assert_eq!(spelled("s3://bucket/").as_deref(), Ok("s3://bucket"));
        assert!(spelled("here").is_ok_and(|it| it.starts_with('/') && it.ends_with("/here")));
        for bad in ["", "s3://", "s3://key:secret@bucket", "gs://bucket"] {
            assert!(spelled(bad).is_err(), "{bad}");
        }
    }
}
