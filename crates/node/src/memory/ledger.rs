//! One account of a node's memory, from which every queue and log gets its limit.
//!
//! Lanes take what the data needs. All else is paid for by one *allowance*, which has a fixed part and
//! a quarter of the node's *surplus*: what is left under 1.7 times its raw data.
//!
//! ```text
//!  |<-------------------------------------- bound ----------------------------------->|
//!  | lanes | process | clients' connections |                allowance                |
//!                                           |     links     | backup | clients | caches |
//! ```
//!
//! To find the surplus, a parity is charged to the owners of its data lanes, and not to its holder.
//! The charges of all nodes then add up to the pages that they hold, so each node can keep the cluster's
//! promise from what it knows itself. The other three quarters of a surplus cover the nodes that have
//! none, such as one that has just joined (journal/109).

use cluster::PROMISED_MEMORY_RATIO;

use crate::memory::limits::{FixedCosts, NodeLimits};

/// One byte for each so many of the lanes pays for their free maps and the room that they claim ahead.
/// As much again is added to the allowance, so that a large node has large queues whatever its data.
const LANE_BYTES_PER_OVERHEAD_BYTE: u64 = 100;
/// An unsaved byte lies in three logs and two links, and its owner's log has room to retract it. Each of those six may
/// keep as much again spare.
const LINK_BYTES_PER_UNSAVED_BYTE: usize = 12;
/// A byte that a peer has yet to acknowledge lies in one link, and in a log at each end.
const LINK_BYTES_PER_BACKLOG_BYTE: usize = 3;
/// A byte of the backup's log may have a spare buffer behind it. The parts of checkpoints that are on their
/// way take as much as the log itself.
const BACKUP_BYTES_PER_LOGGED_BYTE: usize = 3;
/// A lane may have one byte in this many free, and its share of what the ledger can afford, before its writes
/// pay for compaction. Steady rewrites leave less than that, and so never pay (journal/110).
pub const MAX_FREE_RATIO: u32 = 26;
/// A frugal node has holes and links that are so many times smaller.
pub const FRUGALITY: u32 = 2;
/// Enough for a hundred logs to keep all their spare room.
const MAX_LENDABLE_BYTES: u64 = 16 << 20;

/// What a node holds now.
#[derive(Clone, Copy, Debug, Default)]
pub struct MemoryAccount {
    /// The live keys and values of its data lanes, as clients wrote them.
    pub raw_bytes: u64,
    /// The pages of all its lanes, even those that are dormant or are being freed.
    pub held_bytes: u64,
    /// The same, less the parity that it holds for others, and with what they hold for it.
    pub charged_bytes: u64,
    /// The part of that which is for holes in its data lanes.
    pub charged_hole_bytes: u64,
    /// The part that is for receipts.
    pub charged_receipt_bytes: u64,
    /// How many lanes it has, even those that are dormant.
    pub lanes: u64,
    /// Its open client connections.
    pub clients: usize,
    /// The links' buffers, and the logs of unsaved deltas.
    pub link_bytes: usize,
    /// What it is measured to take, less the room in its logs that they could give up.
    pub resident_bytes: u64,
    /// The deltas and pages that wait for the backup's store.
    pub backup_bytes: usize,
    /// Whether the map has no backup, and no other job that takes the backup's share.
    pub is_backup_share_idle: bool,
}

/// The limits that follow from an account. They are worked out again once a second.
#[derive(Clone, Copy, Debug)]
pub struct MemoryBudget {
    /// The most that the node takes while it keeps to the limits below.
    pub bound_bytes: u64,
    /// A node that takes more than this could pass its bound, or its `--memory`, in one burst.
    pub nearly_bound_bytes: u64,
    /// Whether it is that near to its `--memory` now.
    pub is_nearly_full: bool,
    /// With more than this unsaved in all, a lane takes no write until its last is saved. With twice as much,
    /// it takes only short ones.
    pub unsaved_bytes: usize,
    /// What the links may together have unacknowledged. Background pages get half of it.
    pub backlog_bytes: usize,
    /// The sum of the windows that the node grants as a follower. Those deltas will lie in its logs.
    pub granted_bytes: usize,
    /// The links' buffers are shrunk once they take more than this.
    pub link_buffer_bytes: usize,
    /// The lanes' logs keep their unused room while they take no more than this between them.
    pub log_bytes: usize,
    /// With more than this in all clients' buffers, each client is held to an equal share.
    pub client_bytes: usize,
    /// With more than this in them, the largest of those whose clients have stalled are closed.
    pub most_client_bytes: usize,
    /// The tables of `CLIENT TRACKING`.
    pub tracking_bytes: usize,
    /// The deltas that wait for the backup's store.
    pub backup_log_bytes: usize,
    /// Whether the node has any surplus. If not, the backup keeps no buffers for reuse.
    pub has_surplus: bool,
    /// The holes, beyond the usual share, that the data lanes may have before writes pay for compaction.
    pub hole_bytes: u64,
    /// Whether the node keeps under 1.7 times its raw data only by being frugal. It then spends CPU time on
    /// having fewer holes, and gives its links less room.
    pub is_frugal: bool,
}

impl MemoryBudget {
    /// The limits of an empty node.
    pub fn least(limits: &NodeLimits) -> Self {
        Self::of(&MemoryAccount::default(), limits)
    }

    /// Divides the allowance. The backup gets whatever the links could never use. A client that sends a long
    /// pipeline may also take what the others are not using now.
    pub fn of(account: &MemoryAccount, limits: &NodeLimits) -> Self {
        let FixedCosts { process_bytes, connection_bytes, allowance_bytes } = limits.fixed_costs;
        let overhead_bytes = account.held_bytes / LANE_BYTES_PER_OVERHEAD_BYTE;
        let connection_bytes = account.clients as u64 * connection_bytes;
        let assured_bytes = allowance_bytes + overhead_bytes;
        let needed_bytes = process_bytes + overhead_bytes + connection_bytes + assured_bytes;
        let credit_bytes = (account.raw_bytes as f64 * PROMISED_MEMORY_RATIO) as u64;
        let surplus_bytes = credit_bytes.saturating_sub(account.charged_bytes + needed_bytes);

        let bound_bytes = account.held_bytes + needed_bytes + surplus_bytes / 4;
        // The bound has no term for the number of lanes, so they come first in the quarter that is spent.
        let surplus_bytes = surplus_bytes.saturating_sub(4 * limits.overhead_of(account.lanes));

        // To fault a log's room in again costs a tenth of the speed of writes, so a surplus pays for that first.
        let mut lendable_bytes = (surplus_bytes / 16).min(MAX_LENDABLE_BYTES);
        let allowance = (assured_bytes + surplus_bytes / 4 - lendable_bytes) as usize;
        let (clients, caches) = (allowance / 8, allowance / 8);
        let links = (allowance / 2).min(LINK_BYTES_PER_BACKLOG_BYTE * limits.backlog_bytes);
        let mut backup = allowance - links - clients - caches;
        let (frugal_bytes, usual_bytes) = likely_charges(account, needed_bytes);
        // A smaller node is over the promise either way, and does not waste the time. Receipts do not count towards that,
        // since a frugal node has fewer.
        let least_bytes = frugal_bytes.saturating_sub(account.charged_receipt_bytes);
        let is_frugal = (least_bytes..usual_bytes).contains(&credit_bytes);
        let links = if is_frugal { links / FRUGALITY as usize } else { links };
        // A parity node has the busiest logs, and no data to earn it a surplus. But it has little to back up
        // (journal/144).
        if account.charged_bytes < account.held_bytes / 4 {
            let lent_bytes = (backup as u64 * 3 / 4).min(MAX_LENDABLE_BYTES - lendable_bytes);
            lendable_bytes += lent_bytes;
            backup -= lent_bytes as usize;
        }
        let unused_bytes =
            allowance.saturating_sub(account.link_bytes + account.backup_bytes + caches);
        let mut unsaved_bytes = links / LINK_BYTES_PER_UNSAVED_BYTE;
        // A frugal node cannot afford full links and a full backup at once (journal/1051).
        if is_frugal && !account.is_backup_share_idle {
            unsaved_bytes /= FRUGALITY as usize;
        }
        let client_bytes = (clients + connection_bytes as usize) / 2;
        // A small node that is full meets its `--memory` before the promised bound.
        let nearly_full_bytes =
            limits.memory_bytes.unwrap_or(u64::MAX).saturating_sub(allowance_bytes / 2);
        let nearly_bound_bytes = (bound_bytes - allowance_bytes / 2).min(nearly_full_bytes);
        // Half of the links' share is the logs'. But a share that is not spent is also slack for what the ledger does not
        // count, so the logs keep spare room in it only while the node is seen to be clear of its limits (journal/3250).
        let mut clear_bytes = nearly_bound_bytes.saturating_sub(account.resident_bytes);
        if credit_bytes >= frugal_bytes {
            clear_bytes = clear_bytes.min(credit_bytes.saturating_sub(usual_bytes));
        }
        // A surplus has paid the logs already, with what it lends.
        let assured_share = (links / 2).min(assured_bytes as usize / 4).max(unsaved_bytes);
        let log_share = assured_share.min(unsaved_bytes + clear_bytes as usize);
        // What is lent comes out of the bound, and not out of `--memory` (journal/3551).
        let free_bytes = nearly_full_bytes.saturating_sub(account.resident_bytes);
        let log_bytes = (log_share as u64 + lendable_bytes)
            .min(free_bytes.saturating_add(unsaved_bytes as u64));
        Self {
            bound_bytes,
            nearly_bound_bytes,
            is_nearly_full: account.resident_bytes > nearly_full_bytes,
            unsaved_bytes,
            backlog_bytes: links / LINK_BYTES_PER_BACKLOG_BYTE,
            granted_bytes: links / 2,
            link_buffer_bytes: (links / 2).min(limits.backlog_bytes),
            log_bytes: log_bytes as usize,
            client_bytes: client_bytes.min(limits.client_bytes),
            most_client_bytes: (unused_bytes.max(clients) + connection_bytes as usize)
                .min(2 * limits.client_bytes),
            tracking_bytes: caches,
            backup_log_bytes: backup / BACKUP_BYTES_PER_LOGGED_BYTE,
            has_surplus: surplus_bytes > 0,
            hole_bytes: surplus_bytes / 16,
            is_frugal,
        }
    }
}

/// What a node is likely to be charged under heavy rewrites: if it is frugal, and if it is not.
///
/// A frugal node takes about two fifths of its `needed_bytes`, and any other two thirds (`journal/862`). The holes that
/// there are now do not count, or being frugal would end the reason for it.
fn likely_charges(account: &MemoryAccount, needed_bytes: u64) -> (u64, u64) {
    let dense_bytes = account.charged_bytes.saturating_sub(account.charged_hole_bytes);
    let hole_bytes = dense_bytes / u64::from(MAX_FREE_RATIO);
    let usual_bytes = dense_bytes + hole_bytes + needed_bytes * 2 / 3;
    let frugal_bytes = dense_bytes + hole_bytes / u64::from(FRUGALITY) + needed_bytes * 2 / 5;
    (frugal_bytes, usual_bytes)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const MIB: u64 = 1 << 20;

    /// A node of an even cluster, which holds as much parity as it causes.
    fn account(raw_bytes: u64, coded_ratio: f64, clients: usize) -> MemoryAccount {
        let held_bytes = (raw_bytes as f64 * coded_ratio) as u64;
        let charged_bytes = held_bytes;
        MemoryAccount { raw_bytes, held_bytes, charged_bytes, clients, ..MemoryAccount::default() }
    }

    fn budget(account: &MemoryAccount) -> MemoryBudget {
        MemoryBudget::of(account, &NodeLimits::real(None))
    }

    #[test]
    fn kestrels_nodes_are_bound_well_under_the_promise_and_keep_their_ceilings() {
        let (account, limits) = (account(6_250_000_000, 1.41, 1000), NodeLimits::real(None));
        let budget = budget(&account);
        assert!((budget.bound_bytes as f64) < 1.52 * account.raw_bytes as f64);
        assert_eq!(budget.backlog_bytes, limits.backlog_bytes);
        assert!(budget.backup_log_bytes >= limits.backup_log_bytes);
    }

    #[test]
    fn a_parity_node_lends_its_logs_at_least_as_much_as_each_of_its_data_nodes() {
        let data = MemoryAccount { held_bytes: 350 * MIB, ..account(330 * MIB, 1.41, 64) };
        let parity =
            MemoryAccount { held_bytes: 350 * MIB, charged_bytes: MIB, ..account(0, 0.0, 0) };
        assert!(budget(&parity).log_bytes >= budget(&data).log_bytes);
    }

    #[test]
    fn only_a_frugal_node_pays_for_a_busy_backup() {
        let busy_and_idle = |coded_ratio| {
            let busy = account(240 * MIB, coded_ratio, 64);
            [busy, MemoryAccount { is_backup_share_idle: true, ..busy }].map(|it| budget(&it))
        };
        let [busy, idle] = busy_and_idle(1.75);
        assert_eq!(idle.log_bytes, busy.log_bytes);
        assert_eq!(idle.unsaved_bytes, busy.unsaved_bytes);

        let [busy, idle] = busy_and_idle(1.56);
        assert!(idle.is_frugal && idle.log_bytes == idle.unsaved_bytes);
        assert_eq!(busy.unsaved_bytes, idle.unsaved_bytes / 2);
    }

    #[test]
    fn logs_keep_spare_room_in_their_share_only_while_the_node_is_clear_of_its_bound() {
        let idle = account(50 * MIB, 1.41, 64);
        let roomy = budget(&idle);
        assert_eq!(roomy.log_bytes, roomy.granted_bytes);
        for clear_bytes in [0, MIB] {
            let resident_bytes = roomy.nearly_bound_bytes - clear_bytes;
            let near = budget(&MemoryAccount { resident_bytes, ..idle });
            assert_eq!(near.log_bytes, near.unsaved_bytes + clear_bytes as usize);
        }
    }

    #[test]
    fn logs_keep_no_spare_room_near_a_nodes_memory_though_it_is_clear_of_its_bound() {
        let limits = NodeLimits::real(Some(128 * MIB));
        let data = MemoryAccount { held_bytes: 95 * MIB, ..account(60 * MIB, 1.55, 64) };
        let parity = MemoryAccount { raw_bytes: 0, charged_bytes: MIB, ..data };
        for full in [data, parity] {
            let at = |resident_bytes| {
                MemoryBudget::of(&MemoryAccount { resident_bytes, ..full }, &limits)
            };
            let (clear, near) = (at(110 * MIB), at(121 * MIB));
            assert!(near.bound_bytes > 136 * MIB && near.nearly_bound_bytes == 120 * MIB);
            assert!(clear.log_bytes > 2 * clear.unsaved_bytes);
            assert_eq!(near.log_bytes, near.unsaved_bytes);
            assert!(near.is_nearly_full && !clear.is_nearly_full);
        }
    }

    #[test]
    fn the_overhead_of_many_lanes_comes_out_of_the_queues_and_leaves_the_bound() {
        let few = account(2000 * MIB, 1.41, 0);
        let (few, many) = (budget(&few), budget(&MemoryAccount { lanes: 1280, ..few }));
        assert_eq!(many.bound_bytes, few.bound_bytes);
        assert!(8 * (few.tracking_bytes - many.tracking_bytes) as u64 >= 24 * MIB);
    }

    proptest! {
        #[test]
        fn the_bound_is_the_promised_one_and_all_the_limits_together_fit_in_it(
            raw_bytes in (0..33_u32, 1.0..2.0).prop_map(|(bits, it): (_, f64)| (it * (1_u64 << bits) as f64) as u64),
            coded_ratio in 0.3..3.0,
            clients in 0..10_000_usize,
            is_parity_node: bool,
            is_backup_share_idle: bool,
        ) {
            let mut account = MemoryAccount { is_backup_share_idle, ..account(raw_bytes, coded_ratio, clients) };
            if is_parity_node {
                (account.raw_bytes, account.charged_bytes) = (0, 0);
            }
            let budget = budget(&account);
            let lane_bytes = account.held_bytes;
            let least_bytes = lane_bytes + lane_bytes / 50 + 40 * MIB + clients as u64 * (32 << 10);
            prop_assert!(budget.bound_bytes <= least_bytes.max(account.raw_bytes * 17 / 10));

            let link_bytes = budget.unsaved_bytes * LINK_BYTES_PER_UNSAVED_BYTE / 2
                + budget.log_bytes.max(budget.unsaved_bytes * LINK_BYTES_PER_UNSAVED_BYTE / 2);
            let backup_bytes = budget.backup_log_bytes * BACKUP_BYTES_PER_LOGGED_BYTE;
            let busy = MemoryAccount { link_bytes, backup_bytes, ..account };
            let client_bytes = self::budget(&busy).most_client_bytes;
            let queue_bytes = (link_bytes + backup_bytes + client_bytes + budget.tracking_bytes) as u64;
            prop_assert!(lane_bytes + lane_bytes / 100 + 24 * MIB + queue_bytes <= budget.bound_bytes);
        }
    }

    #[test]
    fn receipts_that_take_a_node_past_the_promise_leave_it_frugal() {
        let (bare, charged_receipt_bytes) = (account(180 * MIB, 1.48, 600), 16 * MIB);
        let charged_bytes = bare.charged_bytes + charged_receipt_bytes;
        assert!(!budget(&MemoryAccount { charged_bytes, ..bare }).is_frugal);
        assert!(budget(&MemoryAccount { charged_bytes, charged_receipt_bytes, ..bare }).is_frugal);
    }

    #[test]
    fn only_a_node_that_it_keeps_under_the_promise_is_frugal_whatever_its_holes() {
        let is_frugal = |raw_mib: u64, coded_ratio: f64, hole_percent: u64| {
            let dense = account(raw_mib * MIB, coded_ratio, 64);
            let charged_hole_bytes = dense.charged_bytes * hole_percent / 100;
            let charged_bytes = dense.charged_bytes + charged_hole_bytes;
            let account = MemoryAccount { charged_bytes, charged_hole_bytes, ..dense };
            MemoryBudget::of(&account, &NodeLimits::real(None)).is_frugal
        };
        for hole_percent in [0, 2, 4] {
            let at_four_two = [20, 240, 600, 25_000].map(|it| is_frugal(it, 1.56, hole_percent));
            assert_eq!(at_four_two, [false, true, false, false]);
            assert!(![20, 180, 25_000].iter().any(|&it| is_frugal(it, 1.385, hole_percent)));
        }
    }
}
