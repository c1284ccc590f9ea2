//! Which seeds are worth running against a planted bug.
//!
//! Most seeds could never catch a bug in backups, say, since they have no backup. Drawing a scenario costs next to
//! nothing, so a hunt passes those seeds over.

use probes::Rule;

use crate::faults::{FaultPattern, ScriptedScenario};
use crate::run::draw_scenario;
use crate::scenario::FaultPhase;
use crate::state_dirs::Tampering;

/// Whether the scenario of `seed` has the faults that `rule` guards against.
pub fn is_aimed_at(seed: u64, rule: Rule) -> bool {
    use ScriptedScenario::*;

    let (scenario, _) = draw_scenario(seed);
    let stages = |any: &[ScriptedScenario]| {
        any.iter().any(|&it| scenario.storms[0] == FaultPhase::Scripted(it))
    };
    let cuts_an_owner_off =
        stages(&[ReplaceLeasedOwner, LateGrant, LeaseWithoutStore, StoreForgetsReplacement]);
    match rule {
        Rule::CachedReadWaits | Rule::MoveInvalidates => scenario.has_caching_client,
        Rule::LapseInvalidates => scenario.has_caching_client && cuts_an_owner_off,
        Rule::PublishOnceSaved
        | Rule::PublisherOrder
        | Rule::CountAbsentMembers
        | Rule::SubscribeOnceListed
        | Rule::CloseIfMissed
        | Rule::TellOfGap => scenario.has_messaging_client,
        Rule::ForkLocksSlot
        | Rule::JournalHoldsSlot
        | Rule::ForkKeepsToSlot
        | Rule::GateEveryKey => scenario.has_long_scripts,
        Rule::RefuseLateWrites => stages(&[LateRequests]),
        Rule::AnswerInStream => stages(&[ReplacedParityAsks]),
        Rule::CheckPages | Rule::CheckEveryPage => scenario.storms.contains(&FaultPhase::Decay),
        Rule::TakeDetour => scenario.fault_patterns.contains(&FaultPattern::PartialCut),
        Rule::BothRecorders | Rule::RecordersApart | Rule::RealignWithTwin => {
            scenario.fault_patterns.contains(&FaultPattern::LostZone)
        }
        Rule::RoomFirst => scenario.fault_patterns.contains(&FaultPattern::FullTmpfs),
        Rule::NeverSkip | Rule::UndoTornChange | Rule::FinishTornDelta => scenario.keeps_lanes,
        Rule::CountCommits => stages(&[TamperedRestart(Tampering::OverwriteLanesWithCopy)]),
        Rule::CheckRecovered => stages(&[TamperedRestart(Tampering::OverwritePagesWithCopy)]),
        Rule::RefuseOldPages => stages(&[TamperedRestart(Tampering::ForgeOldLanes)]),
        Rule::BackupUnderLease | Rule::BackupRanksByMap => {
            scenario.backup.is_some() && cuts_an_owner_off
        }
        Rule::BackupOnlySaved
        | Rule::BackupReplayOnce
        | Rule::BackupKeepsPending
        | Rule::RestoreClosesLanes
        | Rule::RestoreChecksEmpty => scenario.backup.is_some(),
        Rule::LeaseNeeded => cuts_an_owner_off,
        Rule::LeaseFromRequest => stages(&[LateGrant]),
        Rule::LeaseQuorum => stages(&[CutOffWithPeers]),
        Rule::LeaseSameEpoch | Rule::OutwaitLease => stages(&[UnannouncedReplacement]),
        Rule::HearMajority => scenario.fault_patterns.contains(&FaultPattern::SplitAndForget),
        Rule::KeepPromise => stages(&[OvertakenProposal]),
        Rule::SaveVote => scenario.keeps_lanes && stages(&[ForgottenChange]),
        Rule::AskForPromises | Rule::FinishAccepted => stages(&[ForgottenChange]),
        _ => true,
    }
}
