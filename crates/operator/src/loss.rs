//! `stripewell accept-loss`, and the list of a loss, which `restore --lost` shares.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{bail, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use cluster::{MemberState, NodeId, SlotRange};
use controller::{AdminReply, AdminRequest, LossList, UnverifiedKeys};
use status::{ClusterStatus, NodeStatus, format};
use tokio::net::TcpStream;
use tokio::task::JoinSet;

use crate::controller_client::{ControllerClient, unexpected};
use crate::{TargetArgs, print_line};

/// A machine that has not accepted a connection in this time is off, or cut off.
const DIAL_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct AcceptLossArgs {
    /// Make the change. Without this flag, only list what would be given up
    #[arg(long)]
    yes: bool,
    #[command(flatten)]
    consent: ConsentArgs,
    #[command(flatten)]
    target: TargetArgs,
}

/// What an operator agrees to in giving lanes up.
#[derive(clap::Args, Default, PartialEq)]
pub struct ConsentArgs {
    /// Refuse unless the loss is still that of this list [default: give up no more than was last listed]
    #[arg(long, value_name = "ID")]
    list: Option<String>,
    /// Confirm that the listed nodes have stopped, and will not wake up
    #[arg(long)]
    silent_nodes_are_stopped: bool,
    /// Also give up the slots that have a damaged page, with all their keys that can still be read
    #[arg(long)]
    delete_readable_keys: bool,
    /// What to do with the listed keys that have survived, but may be out of date: serve them, or give them up too
    #[arg(long, value_name = "CHOICE", value_parser = unverified_keys_parser())]
    unverified_keys: Option<UnverifiedKeys>,
}

fn unverified_keys_parser() -> impl TypedValueParser<Value = UnverifiedKeys> {
    PossibleValuesParser::new(["keep", "drop"])
        .map(|word| if word == "keep" { UnverifiedKeys::Keep } else { UnverifiedKeys::Drop })
}

/// A loss, as a controller has listed it.
pub struct Loss {
    list: LossList,
    /// The last list that the controller knows to have been shown, which is empty if there was none.
    shown: LossList,
    closed_nodes: Vec<NodeId>,
    restore_obstacle: Option<String>,
}

pub async fn run(args: AcceptLossArgs) -> anyhow::Result<ExitCode> {
    let mut client = args.target.controller_client().await?;
    let status = client.status().await?;
    ensure!(
        status.version.is_some(),
        "nothing was changed, because no controller has the map, which tells what is lost. {}",
        status.summary
    );
    let loss = Loss::fetch(&mut client).await?;
    if loss.is_empty() {
        print_line(format!("No slot is lost, so nothing was changed. {}", status.summary));
        return Ok(ExitCode::SUCCESS);
    }
    if !args.yes {
        let flags = loss.show(&client, &status).await;
        if status.backup.is_some() {
            print_line(
                "`stripewell restore --lost` would bring the keys back from the backup instead.\n",
            );
        }
        bail!("nothing was changed: to accept the loss, run it again with --yes {flags}");
    }
    let list = loss.agree_or_show(&args.consent, &client, &status).await?;
    accept(&mut client, list, &status).await
}

/// Gives up no more than `list`, and says which slots that has emptied.
pub async fn accept(
    client: &mut ControllerClient,
    list: LossList,
    status: &ClusterStatus,
) -> anyhow::Result<ExitCode> {
    client.announce("Accepting the loss in", status);
    match client.request(AdminRequest::AcceptLoss(list)).await? {
        AdminReply::LossAccepted(slots) if slots.is_empty() => {
            print_line("No slot had to be emptied.")
        }
        AdminReply::LossAccepted(slots) => {
            print_line(format!("Reopened, empty, {}", describe(&slots)))
        }
        other => return Err(unexpected(&other)),
    }
    Ok(ExitCode::SUCCESS)
}

impl Loss {
    pub async fn fetch(client: &mut ControllerClient) -> anyhow::Result<Self> {
        match client.request(AdminRequest::ListLoss).await? {
            AdminReply::LossListed { list, shown, closed_nodes, restore_obstacle } => {
                let shown = *shown.unwrap_or_default();
                Ok(Self { list, shown, closed_nodes, restore_obstacle })
            }
            other => Err(unexpected(&other)),
        }
    }

    pub fn is_empty(&self) -> bool {
        let LossList { slots, saved_slots, readable_slots, unverified_slots, .. } = &self.list;
        [slots, saved_slots, readable_slots, unverified_slots].into_iter().all(Vec::is_empty)
    }

    pub fn list(&self) -> &LossList {
        &self.list
    }

    /// Fails if the controller would refuse to restore these slots now.
    pub fn check_can_be_restored(&self) -> anyhow::Result<()> {
        match &self.restore_obstacle {
            Some(reason) => {
                bail!("nothing was changed, and the restore would be refused: {reason}")
            }
            None => Ok(()),
        }
    }

    /// Prints the list, and tells the controllers so. Returns the flags that agree to all of it.
    pub async fn show(&self, client: &ControllerClient, status: &ClusterStatus) -> String {
        let LossList { slots, saved_slots, readable_slots, silent_nodes, .. } = &self.list;
        let mut flags = format!("--list {}", self.id());
        if !slots.is_empty() {
            print_line(format!("This would give up, for good, every key in {}\n", describe(slots)));
        }
        if !saved_slots.is_empty() {
            print_line(format!(
                "Stand-ins would bring back every key in {}\n",
                describe(saved_slots)
            ));
        }
        print_partly_rebuilt(slots, status);
        if !status.doubtful_slots.is_empty() {
            print_line(
                "Some may still be served, by nodes that only this controller does not hear.\n",
            );
        }
        if !readable_slots.is_empty() {
            print_line(format!(
                "Only a few keys are refused, because of a damaged page, in {}\n\
                 Their other keys can be read. --delete-readable-keys deletes those too, so first \
                 copy what you need.\n",
                describe(readable_slots)
            ));
        }
        if !self.list.unverified_slots.is_empty() {
            print_line(format!(
                "Nothing can vouch for the keys that are left in {}\n\
                 Most nodes have lost their memory. If the controllers' store has also been emptied, \
                 restored or replaced, these keys may lack writes that were acknowledged.\n\
                 `--unverified-keys keep` serves them as they are, which is right if the store has been \
                 left alone. `--unverified-keys drop` gives them up with the rest.\n",
                describe(&self.list.unverified_slots)
            ));
            flags += " --unverified-keys keep (or drop)";
        }
        if status.import.as_ref().is_some_and(|it| it.phase.sends_back())
            && self.restore_obstacle.is_none()
        {
            print_line(
                "This would end the live move's way back, with both sides closed. Then `stripewell import --cancel` \
                 opens this cluster, or `stripewell go-back --lose-unsent-writes --from` the source.\n",
            );
        }
        let restartable = status.restartable_nodes();
        // With most votes heard, the nodes are running on their directories, and something else keeps them out.
        if let Some(reason) = status
            .suspended_reason
            .as_ref()
            .filter(|_| status.voters.has_quorum && !status.waiting.is_empty())
        {
            print_line(format!("First see why no node can join: {reason}.\n"));
        } else if !restartable.is_empty() {
            print_line(format!(
                "First restart these nodes on their state directories, which may hold the keys:\n  {}\n",
                format::addresses(&restartable)
            ));
        }
        if !silent_nodes.is_empty() {
            print_line(format!(
                "If these nodes are only paused or cut off, their keys return with them:\n  {}\n",
                Vec::from_iter(silent_nodes.iter().map(|(_, it)| &**it)).join(", ")
            ));
            flags +=
                ", and with --silent-nodes-are-stopped if you know that those nodes have stopped";
        }
        client.tell_all(AdminRequest::NoteShownLoss(self.list.clone())).await;
        flags
    }

    /// As [`Self::agree`]. But if the operator's word lacks only a list, this shows one and fails, so that
    /// the same command may follow. It does not if an unlisted node seems to be paused beside living or dead
    /// ones: a script that tries again would give that up.
    pub async fn agree_or_show(
        &self,
        args: &ConsentArgs,
        client: &ControllerClient,
        status: &ClusterStatus,
    ) -> anyhow::Result<LossList> {
        if args.unverified_keys.is_none() && !self.list.unverified_slots.is_empty() {
            bail!(
                "nothing was changed, because nothing can vouch for the keys that are left in {}\n\
                 List the loss to see why, and then add --unverified-keys keep or --unverified-keys drop",
                describe(&self.list.unverified_slots)
            );
        }
        let list = self.agree(args, status).await?;
        check_are_stopped(&list, client, status).await?;
        let is_silent = |node: &NodeStatus| !node.living && node.state != MemberState::Dead;
        let are_all_silent = status.nodes.iter().filter(|node| node.lanes() > 0).all(is_silent);
        if args.list.is_some() || !self.lacks_a_listing(args) {
            return Ok(list);
        }
        let paused = self.unlisted_nodes_that_seem_paused().await;
        ensure!(
            are_all_silent || paused.is_empty(),
            "nothing was changed, because nothing shows that these nodes have stopped: {}. Bring them back. Only if \
             you know that they have stopped, list the loss again, with a bare `stripewell accept-loss` or with \
             `stripewell restore --lost --dry-run`",
            paused.join(", ")
        );
        let flags = self.show(client, status).await;
        bail!(
            "nothing was changed, because this loss had not been listed. If you agree to it, run this again with {flags}"
        )
    }

    /// Whether no list has been shown, or the operator vouches for silent nodes that were not on it.
    fn lacks_a_listing(&self, args: &ConsentArgs) -> bool {
        self.shown == LossList::default()
            || (args.silent_nodes_are_stopped && self.unlisted_nodes().next().is_some())
    }

    fn unlisted_nodes(&self) -> impl Iterator<Item = &(NodeId, String)> {
        self.list.silent_nodes.iter().filter(|it| !self.shown.silent_nodes.contains(it))
    }

    /// The addresses of the silent nodes that no list has named, and whose systems accept a connection.
    async fn unlisted_nodes_that_seem_paused(&self) -> Vec<String> {
        // A successor may be what answers at a closed node's address.
        let suspects = self.unlisted_nodes().filter(|(node, _)| !self.closed_nodes.contains(node));
        let dial = |address: String| async move {
            let dialled = tokio::time::timeout(DIAL_TIMEOUT, TcpStream::connect(&address)).await;
            matches!(dialled, Ok(Ok(_))).then_some(address)
        };
        let dials: JoinSet<_> = suspects.map(|(_, address)| dial(address.clone())).collect();
        let mut open = Vec::from_iter(dials.join_all().await.into_iter().flatten());
        open.sort();
        open
    }

    /// The most that the operator lets a controller give up.
    async fn agree(&self, args: &ConsentArgs, status: &ClusterStatus) -> anyhow::Result<LossList> {
        ensure!(
            args.list.as_ref().is_none_or(|id| *id == self.id()),
            "nothing was changed, because the loss is no longer as it was listed: list it again"
        );
        ensure!(
            args.delete_readable_keys
                || !self.list.slots.is_empty()
                || !self.list.saved_slots.is_empty()
                || !self.list.unverified_slots.is_empty(),
            "nothing was changed, because most keys of the damaged slots can still be read. To give \
             those up too, add --delete-readable-keys"
        );
        let mut list = self.list.clone();
        list.silent_nodes.retain(|_| args.silent_nodes_are_stopped);
        if args.list.is_none() {
            list = list.within(&self.shown);
        }
        print_partly_rebuilt(&list.slots, status);
        if !args.delete_readable_keys && !list.readable_slots.is_empty() {
            let spared = std::mem::take(&mut list.readable_slots);
            print_line(format!("For their readable keys, this spares {}", describe(&spared)));
        }
        list.unverified_keys = args.unverified_keys;
        if list.unverified_keys == Some(UnverifiedKeys::Drop) {
            // They are lost like the others, so a restore must bring them back too.
            list.slots.extend(&list.unverified_slots);
            list.slots.sort_by_key(|range| range.first);
        }
        Ok(list)
    }

    /// A name for the list, which outlasts changes of the map that leave the loss as it is.
    fn id(&self) -> String {
        let mut hasher = DefaultHasher::new();
        for slots in [&self.list.slots, &self.list.readable_slots, &self.list.unverified_slots] {
            Vec::from_iter(slots.iter().map(|range| range.lane)).hash(&mut hasher);
        }
        (self.list.version, &self.list.silent_nodes).hash(&mut hasher);
        format!("{:010x}", hasher.finish() >> 24)
    }
}

/// Fails if a new process answers in the place of a node that the operator has called stopped, though no controller
/// hears it. The operator's word is about the old process, and the new one may have its whole directory.
async fn check_are_stopped(
    list: &LossList,
    client: &ControllerClient,
    status: &ClusterStatus,
) -> anyhow::Result<()> {
    let is_heard = |address: &String| {
        status.waiting.contains(address)
            || status.nodes.iter().any(|node| node.living && node.address == *address)
    };
    let unheard =
        list.silent_nodes.iter().map(|(_, address)| address.clone()).filter(|it| !is_heard(it));
    let running = client.unjoined_nodes(unheard).await;
    ensure!(
        running.is_empty(),
        "nothing was changed, because these nodes have not stopped, and may hold the keys: {}. Let them reach a \
         controller, or stop them",
        running.join(", ")
    );
    Ok(())
}

/// An heir still serves the pages that it had rebuilt or written when its stripe halted.
fn print_partly_rebuilt(slots: &[SlotRange], status: &ClusterStatus) {
    let has_living_owner = |range: &&SlotRange| {
        let stripe = status.stripes.get(usize::from(range.lane.stripe.0));
        let owner = stripe.and_then(|it| it.places[usize::from(range.lane.place)].as_ref());
        owner.is_some_and(|owner| {
            let mut there = status.nodes.iter().filter(|node| node.address == owner.address);
            !owner.whole && there.any(|node| node.living && node.unfinished_lanes > 0)
        })
    };
    let rebuilt = Vec::from_iter(slots.iter().filter(has_living_owner).copied());
    if !rebuilt.is_empty() {
        print_line(format!(
            "Some keys were already rebuilt and can be read, but go with the rest, in {}\n",
            describe(&rebuilt)
        ));
    }
}

fn describe(slots: &[SlotRange]) -> String {
    let total = slots.iter().map(SlotRange::count).sum();
    format!("{}:\n  {}", format::count(total, "slot"), format::slots(slots, usize::MAX))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn args(list: Option<String>) -> ConsentArgs {
        ConsentArgs { list, silent_nodes_are_stopped: true, ..Default::default() }
    }

    fn list(count: usize) -> LossList {
        let map = testkit::samples::map(8, 1);
        LossList {
            version: map.version(),
            slots: map.slots[..count].to_vec(),
            silent_nodes: (0..count as u64).map(|it| (NodeId(it), String::new())).collect(),
            ..LossList::default()
        }
    }

    fn loss(list: LossList, shown: Option<LossList>) -> Loss {
        Loss {
            list,
            shown: shown.unwrap_or_default(),
            closed_nodes: Vec::new(),
            restore_obstacle: None,
        }
    }

    #[tokio::test]
    async fn a_command_agrees_to_no_more_than_was_shown() {
        let (status, first) = (ClusterStatus::default(), loss(list(1), None));
        let grown = loss(list(2), Some(list(1)));
        assert_eq!(grown.agree(&args(None), &status).await.unwrap(), list(1));
        assert_eq!(first.agree(&args(Some(first.id())), &status).await.unwrap(), list(1));
        assert!(grown.agree(&args(Some(first.id())), &status).await.is_err());

        let version = cluster::MapVersion(list(1).version.0 + 1);
        let later = loss(LossList { version, ..list(1) }, None);
        let agreed = later.agree(&args(Some(first.id())), &status).await;
        assert!(agreed.is_err(), "its owners are others");
    }

    #[tokio::test]
    async fn with_no_list_a_command_agrees_to_nothing() {
        let loss = Loss { closed_nodes: vec![NodeId(0)], ..loss(list(3), None) };
        let agreed = loss.agree(&args(None), &ClusterStatus::default()).await.unwrap();
        assert_eq!(agreed, LossList::default());
        assert!(loss.lacks_a_listing(&ConsentArgs::default()));
    }

    /// No connection is made to the nodes of [`list`], as to machines that have lost power.
    #[tokio::test]
    async fn nodes_that_have_lost_power_are_shown_for_a_second_run_but_not_beside_a_paused_one() {
        let is_shown = async |loss: Loss| {
            loss.lacks_a_listing(&args(None))
                && loss.unlisted_nodes_that_seem_paused().await.is_empty()
        };
        assert!(is_shown(loss(list(3), None)).await);
        assert!(is_shown(loss(list(3), Some(list(2)))).await);
        assert!(!is_shown(loss(list(3), Some(list(3)))).await);

        let (paused, mut list) = (std::net::TcpListener::bind("127.0.0.1:0").unwrap(), list(3));
        list.silent_nodes[2].1 = paused.local_addr().unwrap().to_string();
        assert!(!is_shown(loss(list, None)).await);
    }
}
