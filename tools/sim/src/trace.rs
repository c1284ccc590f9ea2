//! The log of a replay: every line has the simulated time and the actor that wrote it.

use std::cell::Cell;
use std::fmt::{self, Write};

use cluster::{ClusterMap, Holder, Layer, Stripe, StripeStage};
use tracing::{Level, Subscriber, info};
use tracing_subscriber::fmt::MakeWriter;
use tracing_subscriber::fmt::format::Writer;

use crate::actor::{ActorId, NodeAddress};
use crate::process::CommittedSwap;
use crate::time::TrueTime;

thread_local! {
    static CURRENT_ACTOR: Cell<(TrueTime, Option<ActorId>)> = const { Cell::new((TrueTime::ZERO, None)) };
}

/// Prints what is logged at `level` or above while `run` runs on this thread.
pub fn traced<T>(level: Level, run: impl FnOnce() -> T) -> T {
    tracing::subscriber::with_default(printer(level, std::io::stdout), run)
}

/// Has each test that fails from now on show its log.
#[cfg(test)]
pub fn log_failing_tests() {
    let writer = tracing_subscriber::fmt::TestWriter::new();
    // Only the first test's call has any effect.
    _ = tracing::subscriber::set_global_default(printer(Level::INFO, writer));
}

fn printer<W>(level: Level, writer: W) -> impl Subscriber + Send + Sync
where
    W: for<'a> MakeWriter<'a> + Send + Sync + 'static,
{
    let stamp: fn(&mut Writer<'_>) -> fmt::Result = |out| {
        let (time, actor) = CURRENT_ACTOR.get();
        let name = actor.map(|actor| format!("{actor:?}")).unwrap_or_default();
        write!(out, "{:10.6} {name:11}", time.as_secs_f64())
    };
    let printer = tracing_subscriber::fmt().with_max_level(level).with_timer(stamp);
    let plain = printer.with_ansi(false).with_level(false).with_target(false);
    plain.log_internal_errors(false).with_writer(writer).finish()
}

/// Sets the time and the actor for the lines that follow.
pub fn enter(time: TrueTime, actor: Option<ActorId>) {
    CURRENT_ACTOR.set((time, actor));
}

/// Logs what a swap of the map changed.
pub fn commit(CommittedSwap { before, after }: &CommittedSwap) {
    if !tracing::enabled!(Level::INFO) {
        return;
    }
    let from = before.as_ref().map_or("nothing".into(), |map| map.version().to_string());
    info!("map {} replaces {from}", after.version());
    for (id, member) in &after.members {
        if before.as_ref().and_then(|map| map.members.get(id)) != Some(member) {
            let draining = if member.draining { ", draining" } else { "" };
            let slow = if member.slowness.is_some() { ", slow" } else { "" };
            let (node_address, pod) = (NodeAddress::of(*id, after), member.pod);
            info!("  {node_address:?} ({id}, pod {pod}) is {:?}{draining}{slow}", member.state);
        }
    }
    for (id, stripe) in after.stripes_and_retired() {
        if before.as_ref().and_then(|map| map.stripes.get(usize::from(id.0))) != Some(stripe) {
            info!("  stripe {id}:{}", describe(stripe, after));
        }
    }
}

/// The holders by place: `?` marks one that is not whole, `~` a stand-in, `^` one that has returned,
/// and `*` a new incarnation. The layers below a holder follow it in brackets, and its recorders in braces.
fn describe(stripe: &Stripe, map: &ClusterMap) -> String {
    let name = |holder: Holder| {
        let new = holder.incarnation == map.version();
        let marks = [
            (!holder.whole, '?'),
            (holder.stand_in, '~'),
            (holder.has_returned(), '^'),
            (new, '*'),
        ];
        let marks: String = marks.iter().filter(|(on, _)| *on).map(|(_, mark)| mark).collect();
        format!("{:?}{marks}", NodeAddress::of(holder.node, map))
    };
    let mut text = String::new();
    for (place, holder) in stripe.places.iter().enumerate() {
        let bar = if place == usize::from(stripe.code.k) { " |" } else { "" };
        let _ = write!(text, "{bar} {}", holder.map_or("-".into(), name));
        let address = |node| format!("{:?}", NodeAddress::of(node, map));
        let copies = |layer: Layer| {
            let planned = layer.planned_copy().map(|it| format!("+{}", address(it.target.node)));
            Vec::from_iter(layer.copies().map(|it| address(it.node)).chain(planned)).join("/")
        };
        let layers = Vec::from_iter(stripe.layers_of(place as u8).map(copies));
        if !layers.is_empty() {
            let _ = write!(text, "[{}]", layers.join(", "));
        }
        if let Some(recording) = stripe.recording(place as u8) {
            let recorders = Vec::from_iter(recording.recorders.iter().map(|it| address(it.node)));
            let mark = if recording.is_closing { " closing" } else { "" };
            let _ = write!(text, "{{{}{mark}}}", recorders.join("/"));
        }
    }
    if let Some(incoming) = stripe.incoming {
        let _ = write!(text, ", place {} moves to {}", incoming.place, name(incoming.holder));
    }
    text += match stripe.stage {
        StripeStage::Serving => "",
        StripeStage::Source { is_closed: false, .. } => ", a source",
        StripeStage::Source { is_closed: true, .. } => ", a closed source",
        StripeStage::Target { .. } => ", a target",
        StripeStage::Retired => " retired",
    };
    text + if stripe.halted { ", halted" } else { "" }
}
