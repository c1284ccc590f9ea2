//! The quantities that are measured.

use serde::{Deserialize, Serialize};

/// One number that a run yields. Tables list them in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Figure {
    MemoryRatio,
    PeakMemoryRatio,
    PeakWithAbsentNode,
    SettledMemoryRatio,
    SecondsOverPromise,
    MemoryOverBest,
    CpuOverNone,
    RawBytes,
    OperationsPerCpuSecond,
    PipelinedPerCpuSecond,
    OperationsPerSecond,
    RateWithinLimits,
    GoodAnswersPerSecond,
    GoodReadsOverCapacity,
    GoodWritesOverCapacity,
    GoodPercent,
    BusyCores,
    Connections,
    LargeOverSmallCpu,
    ChangeCpuUs,
    ReadP99Us,
    WriteP99Us,
    HotWriteOverlap,
    HotWritesPerSecond,
    P99OverCalm,
    P999Ms,
    MaxMs,
    ReadySeconds,
    IdleCpuPercent,
    FalseReplacements,
    FalseVerdicts,
    ReadOutageMs,
    WriteOutageMs,
    RebuildP99OverCalm,
    ProbationSeconds,
    SlowP99OverCalm,
    OthersWriteP99OverCalm,
    EmptiedSeconds,
    RepairedP99OverCalm,
    CalmReadP99Us,
    FirstSecondsP99OverCalm,
    LaterP99OverCalm,
    RebuildReadP50OverCalm,
    RebuildReadP99OverCalm,
    BusiestSourceMbPerS,
    EventLoopShare,
    CpuSecondsPerGib,
    EventLoopSecondsPerGib,
    FloorSecondsPerGib,
    CpuOverFloor,
    ProtectionSeconds,
    ProtectionOverFloor,
    FillSeconds,
    KestrelHostSeconds,
    NoSlackSeconds,
    LanesBackSeconds,
    ServingSeconds,
    RestartSecondsPerNode,
    OutageMs,
    OutageSeconds,
    PodTimeLostMs,
    CatchUpPercent,
    AbandonedRebuildPercent,
    RebuildGib,
    NodeGib,
    ExtraCpuPercent,
    ExtraMemoryRatio,
    P99OverUnbacked,
    BackupLagSeconds,
    StoredMbPerNodeSecond,
    ObjectsPerNodeSecond,
    RestoreMbPerNodeSecond,
    CopiedKeysPerSecond,
    ComparedKeysPerSecond,
    WrongAnswers,
}

impl Figure {
    /// The figure's title, and its unit.
    fn words(self) -> (&'static str, &'static str) {
        match self {
            Self::MemoryRatio => ("Resident memory over raw data", "x"),
            Self::PeakMemoryRatio => ("Peak memory over raw data, without an absent node", "x"),
            Self::PeakWithAbsentNode => ("The same with what the absent node holds", "x"),
            Self::SettledMemoryRatio => ("Memory over raw data, once it has settled", "x"),
            Self::SecondsOverPromise => ("Time over 1.7x the data that is left", " s"),
            Self::MemoryOverBest => ("Resident memory over what it was", "x"),
            Self::CpuOverNone => ("Server CPU an operation, over no compression", "x"),
            Self::RawBytes => ("Bytes of raw data", ""),
            Self::OperationsPerCpuSecond => ("Operations per server CPU second", ""),
            Self::PipelinedPerCpuSecond => ("Operations per server CPU second, 16 deep", ""),
            Self::OperationsPerSecond => ("Operations a second", ""),
            Self::RateWithinLimits => ("Most requests a second within the limits on p99", ""),
            Self::GoodAnswersPerSecond => ("Good answers a second", ""),
            Self::GoodReadsOverCapacity => ("Good reads, over those at capacity", "x"),
            Self::GoodWritesOverCapacity => ("Good writes, over those at capacity", "x"),
            Self::GoodPercent => ("Requests answered within 2 s", "%"),
            Self::BusyCores => ("Cores that the servers kept busy", ""),
            Self::Connections => ("Connections to each node", ""),
            Self::LargeOverSmallCpu => {
                ("CPU time of a change among a million members, over ten", "x")
            }
            Self::ChangeCpuUs => ("CPU time of a change among a million members", " µs"),
            Self::ReadP99Us => ("Read p99", " µs"),
            Self::WriteP99Us => ("Write p99", " µs"),
            Self::HotWriteOverlap => ("Overlap of writes to one key", "x"),
            Self::HotWritesPerSecond => ("Writes to one key a second", ""),
            Self::P99OverCalm => ("Other keys' p99 over calm", "x"),
            Self::P999Ms => ("p99.9", " ms"),
            Self::MaxMs => ("Slowest request", " ms"),
            Self::ReadySeconds => ("Time until ready", " s"),
            Self::IdleCpuPercent => ("Idle CPU a node", "%"),
            Self::FalseReplacements => ("False replacements", ""),
            Self::FalseVerdicts => ("Healthy hosts replaced or put on probation", ""),
            Self::ProtectionOverFloor => ("That time, over the links' floor", "x"),
            Self::FillSeconds => ("Time until it has its share", " s"),
            Self::ReadOutageMs => ("Longest read outage of any key", " ms"),
            Self::WriteOutageMs => ("Longest write outage of any key", " ms"),
            Self::RebuildP99OverCalm => ("Read p99 during the rebuild over calm", "x"),
            Self::ProbationSeconds => ("Time until it is on probation", " s"),
            Self::SlowP99OverCalm => ("Write p99 from 3 s to 6 s over calm", "x"),
            Self::OthersWriteP99OverCalm => ("Other hosts' write p99 from 3 s on over calm", "x"),
            Self::EmptiedSeconds => ("Time until it holds no lane", " s"),
            Self::RepairedP99OverCalm => ("Write p99 after the rebuild over calm", "x"),
            Self::ProtectionSeconds => ("Time to full protection", " s"),
            Self::CalmReadP99Us => ("Read p99 in the calm before", " µs"),
            Self::FirstSecondsP99OverCalm => ("Read p99 in the first ten seconds over calm", "x"),
            Self::LaterP99OverCalm => ("Read p99 in the rest of the rebuild over calm", "x"),
            Self::RebuildReadP50OverCalm => ("Read p50 in the rebuild over calm", "x"),
            Self::RebuildReadP99OverCalm => ("Read p99 in the rebuild over calm", "x"),
            Self::BusiestSourceMbPerS => ("What the busiest source sends", " MB/s"),
            Self::EventLoopShare => ("The event loops' share of the rebuild's CPU", ""),
            Self::CpuSecondsPerGib => ("CPU for each GiB rebuilt", " s"),
            Self::EventLoopSecondsPerGib => ("The event loops' part of that", " s"),
            Self::FloorSecondsPerGib => {
                ("The floor: only to send, encrypt, add and store it", " s")
            }
            Self::CpuOverFloor => ("CPU for each GiB, over that floor", "x"),
            Self::KestrelHostSeconds => ("That time, extrapolated to a host of 32 GiB", " s"),
            Self::NoSlackSeconds => ("Time with no slack", " s"),
            Self::LanesBackSeconds => ("Time until it has its lanes back", " s"),
            Self::ServingSeconds => ("Every key served, after the last start", " s"),
            Self::RestartSecondsPerNode => ("Time for the slowest node", " s"),
            Self::OutageMs => ("Longest outage of any key", " ms"),
            Self::PodTimeLostMs => ("Pod time lost: requests over 20 ms, over the rate", " ms"),
            Self::OutageSeconds => ("Longest wait of any request", " s"),
            Self::CatchUpPercent => ("Traffic of catching up, of a rebuild's", "%"),
            Self::AbandonedRebuildPercent => ("Rebuild traffic meanwhile, of a whole one", "%"),
            Self::RebuildGib => ("Traffic of a rebuild", " GiB"),
            Self::NodeGib => ("Memory a node", " GiB"),
            Self::ExtraCpuPercent => ("Extra CPU", "%"),
            Self::ExtraMemoryRatio => ("Extra memory over raw data", "x"),
            Self::P99OverUnbacked => ("p99 over that with no backup", "x"),
            Self::BackupLagSeconds => ("Furthest that the backup was behind", " s"),
            Self::StoredMbPerNodeSecond => ("Written to the store a node", " MB/s"),
            Self::ObjectsPerNodeSecond => ("Objects a node", "/s"),
            Self::RestoreMbPerNodeSecond => ("Raw data restored a node", " MB/s"),
            Self::CopiedKeysPerSecond => ("Keys copied a second", ""),
            Self::ComparedKeysPerSecond => ("Keys compared a second", ""),
            Self::WrongAnswers => ("Wrong answers and lost keys", ""),
        }
    }

    pub fn title(self) -> &'static str {
        self.words().0
    }

    /// A value with its unit.
    pub fn show(self, value: f64) -> String {
        format!("{}{}", rounded(value), self.words().1)
    }
}

/// Formats a value to about three significant digits.
pub fn rounded(value: f64) -> String {
    match value {
        0.0 => "0".to_owned(),
        ..0.0 => format!("-{}", rounded(-value)),
        ..0.0995 => format!("{value:.3}"),
        ..9.995 => format!("{value:.2}"),
        ..99.95 => format!("{value:.1}"),
        ..1e4 => format!("{value:.0}"),
        ..999.5e3 => format!("{}k", rounded(value / 1e3)),
        _ => format!("{}M", rounded(value / 1e6)),
    }
}
