//! `stripewell set code` and `stripewell set stripes`.

use std::process::ExitCode;

use anyhow::{Context, ensure};
use cluster::ErasureCode;
use controller::{AdminRequest, StripeCount};
use status::{ClusterStatus, format};

use crate::progress::{self, WaitArgs, WorkProgress};
use crate::{TargetArgs, print_line};

pub fn parse_stripes(value: &str) -> anyhow::Result<StripeCount> {
    if value == "auto" {
        return Ok(StripeCount::ForPresentSize);
    }
    value.parse().map(StripeCount::About).context("write the stripes as a number, or as `auto`")
}

/// Begins a reshape, and follows it to its end if there is a `wait`.
pub async fn run(
    code: Option<ErasureCode>,
    stripes: Option<StripeCount>,
    wait: Option<WaitArgs>,
    target: TargetArgs,
) -> anyhow::Result<ExitCode> {
    let mut client = target.controller_client().await?;
    client.request(AdminRequest::Reshape { code, stripes }).await?;
    let mut status = client.status().await?;
    if let Some(reshape) = status.reshape.clone() {
        print_line(format!(
            "Changing to about {} at {}. The cluster serves meanwhile, and goes on if this command ends.",
            format::count(reshape.stripes.into(), "stripe"),
            reshape.code
        ));
        let Some(wait) = wait else { return Ok(ExitCode::SUCCESS) };
        let measure_progress = |now: &ClusterStatus| {
            // The status may come from another controller, which has not yet read the change.
            if now.version < status.version {
                return Ok(WorkProgress::Left(reshape.slots_left.into()));
            }
            let is_same = now.code == Some(reshape.code)
                && now.reshape.as_ref().is_none_or(|it| it.stripes == reshape.stripes);
            ensure!(
                is_same,
                "another change of the code or the stripes has taken this one's place"
            );
            Ok(now
                .reshape
                .as_ref()
                .map_or(WorkProgress::Finished, |it| WorkProgress::Left(it.slots_left.into())))
        };
        status = progress::follow(
            &mut client,
            wait,
            ("Reshaping", "{pos}/{len} slots"),
            measure_progress,
        )
        .await?;
    }
    let code = status.code.context("the cluster has not formed")?;
    let stripes = status.stripes.iter().filter(|stripe| stripe.is_in_use()).count();
    print_line(format!("The cluster has {} at {code}.", format::count(stripes, "stripe")));
    Ok(ExitCode::SUCCESS)
}
