//! `stripewell accept-loss`, and the list of a loss, which `restore --lost` shares.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::process::ExitCode;

use anyhow::{bail, ensure};
use cluster::SlotRange;
use controller::{AdminReply, AdminRequest, LossList};
use status::{ClusterStatus, format};

use crate::controller_client::{ControllerClient, unexpected};
use crate::{TargetArgs, print_line};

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
}

/// A loss, as a controller has listed it.
pub struct Loss {
    list: LossList,
    shown: Option<LossList>,
}

pub async fn run(args: AcceptLossArgs) -> anyhow::Result<ExitCode> {
    let mut client = args.target.controller_client().await?;
    let status = client.status().await?;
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
    let list = loss.agree(&args.consent, &status)?;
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
            AdminReply::LossListed { list, shown } => Ok(Self { list, shown }),
            other => Err(unexpected(&other)),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.list.slots.is_empty() && self.list.readable_slots.is_empty()
    }

    pub fn list(&self) -> &LossList {
        &self.list
    }

    /// Prints the list, and tells the controllers so. Returns the flags that agree to all of it.
    pub async fn show(&self, client: &ControllerClient, status: &ClusterStatus) -> String {
        let LossList { slots, readable_slots, silent_nodes, .. } = &self.list;
        let mut flags = format!("--list {}", self.id());
        if !slots.is_empty() {
            print_line(format!("This would give up, for good, every key in {}\n", describe(slots)));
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
        let restartable = status.restartable_nodes();
        if !restartable.is_empty() {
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

    /// The most that the operator lets a controller give up.
    pub fn agree(&self, args: &ConsentArgs, status: &ClusterStatus) -> anyhow::Result<LossList> {
        ensure!(
            args.list.as_ref().is_none_or(|id| *id == self.id()),
            "nothing was changed, because the loss is no longer as it was listed: list it again"
        );
        ensure!(
            args.delete_readable_keys || !self.list.slots.is_empty(),
            "nothing was changed, because most keys of the damaged slots can still be read. To give \
             those up too, add --delete-readable-keys"
        );
        let mut list = match self.shown.as_ref().filter(|_| args.list.is_none()) {
            Some(shown) => self.list.clone().common(shown),
            None => self.list.clone(),
        };
        list.silent_nodes.retain(|_| args.silent_nodes_are_stopped);
        print_partly_rebuilt(&list.slots, status);
        if !args.delete_readable_keys && !list.readable_slots.is_empty() {
            let spared = std::mem::take(&mut list.readable_slots);
            print_line(format!("For their readable keys, this spares {}", describe(&spared)));
        }
        Ok(list)
    }

    /// A name for the list, which outlasts changes of the map that leave the loss as it is.
    fn id(&self) -> String {
        let mut hasher = DefaultHasher::new();
        for slots in [&self.list.slots, &self.list.readable_slots] {
            Vec::from_iter(slots.iter().map(|range| range.lane)).hash(&mut hasher);
        }
        (self.list.version, &self.list.silent_nodes).hash(&mut hasher);
        format!("{:010x}", hasher.finish() >> 24)
    }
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
    use cluster::NodeId;

    use super::*;

    #[test]
    fn a_command_agrees_to_no_more_than_was_shown() {
        let map = testkit::samples::map(8, 1);
        let list = |count: usize| LossList {
            version: map.version(),
            slots: map.slots[..count].to_vec(),
            readable_slots: Vec::new(),
            silent_nodes: (0..count as u64).map(|it| (NodeId(it), String::new())).collect(),
        };
        let (status, first) = (ClusterStatus::default(), Loss { list: list(1), shown: None });
        let grown = Loss { list: list(2), shown: Some(list(1)) };
        let args =
            |list| ConsentArgs { list, silent_nodes_are_stopped: true, ..Default::default() };
        assert_eq!(grown.agree(&args(None), &status).unwrap(), list(1));
        assert_eq!(first.agree(&args(Some(first.id())), &status).unwrap(), list(1));
        assert!(grown.agree(&args(Some(first.id())), &status).is_err());

        let version = cluster::MapVersion(map.version().0 + 1);
        let later = Loss { list: LossList { version, ..list(1) }, shown: None };
        assert!(later.agree(&args(Some(first.id())), &status).is_err(), "its owners are others");
    }
}
