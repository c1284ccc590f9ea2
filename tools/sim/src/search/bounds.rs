//! What a search covers.

use std::str::FromStr;

use clap::{Parser, ValueEnum};
use cluster::ErasureCode;

/// One stripe, and the faults that it may meet. At most m machines are killed in any history.
#[derive(Clone, Debug, Parser)]
pub struct Bounds {
    /// The shape of the stripe.
    #[arg(long, default_value = "2+1")]
    pub(super) code: ErasureCode,
    /// How many hosts there are beside those of the stripe.
    #[arg(long, default_value_t = 1)]
    pub(super) spares: usize,
    /// Lets no rebuild advance until the faults are over, so that layers pile up.
    #[arg(long)]
    pub(super) slow_rebuilds: bool,
    /// What each fault in turn may be, and when: KINDS or KINDS@MOMENTS.
    ///
    /// KINDS is `any`, or a list like `suspect,kill` of: suspect (the controller blames a healthy node),
    /// isolate (no other node or controller hears it, or is heard), hold (one link, one way), restart,
    /// stop (it restarts at the next heal), kill (its memory is lost), drain, and heal (ends all of these
    /// but kills). Any machine with a lane or a layer may be struck.
    ///
    /// MOMENTS is `once` (together with the fault before), `epochs` (the last moment of each epoch of the
    /// stripe; the default), or `rounds` (those, and after every hop of any message between nodes).
    #[arg(required = true)]
    pub(super) steps: Vec<Step>,
}

/// What one fault of a history may be, and when.
#[derive(Clone, Debug)]
pub struct Step {
    pub kinds: Vec<FaultKind>,
    pub moments: Moments,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum FaultKind {
    Suspect,
    Isolate,
    Hold,
    Restart,
    Stop,
    Kill,
    Drain,
    Heal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Moments {
    Once,
    Epochs,
    Rounds,
}

impl FromStr for Step {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (kinds, moments) = text.split_once('@').unwrap_or((text, "epochs"));
        let kinds = match kinds {
            "any" => FaultKind::value_variants().to_vec(),
            _ => kinds
                .split(',')
                .map(|it| FaultKind::from_str(it, false))
                .collect::<Result<_, _>>()?,
        };
        Ok(Self { kinds, moments: Moments::from_str(moments, false)? })
    }
}

impl FromStr for Bounds {
    type Err = clap::Error;

    /// Parses the words that follow `cargo xtask sim search`.
    fn from_str(text: &str) -> Result<Self, clap::Error> {
        Self::try_parse_from(["search"].into_iter().chain(text.split_whitespace()))
    }
}
