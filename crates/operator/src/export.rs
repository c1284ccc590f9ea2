//! `stripewell export`: turns a backup into RDB files. It needs no cluster, and costs a running one nothing.

use std::fs;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use backup::{BackupError, BackupKeys, KeyPiece, KeySource, ObjectStore, SlotSpan, StoreError};
use backup_store::StoreUrl;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use cluster::{ClusterId, HashSlot, RestoreSource};
use indicatif::ProgressBar;
use rdb::{DISPUTED_TEXT_BYTES, Dialect, FileWriter, StreamLayout, Value};
use status::format;
use stripe::Geometry;
use tempfile::NamedTempFile;

use crate::backup_source::{
    self, BackupSource, describe_errors, describe_moments, describe_repair,
};
use crate::{print_line, progress};

#[derive(clap::Args)]
pub struct ExportArgs {
    /// The backup's directory, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "URL")]
    from: StoreUrl,
    /// The directory to write the files into
    #[arg(long, value_name = "DIR")]
    to: PathBuf,
    /// One file for each of this many masters, with the slots that `redis-cli --cluster create` gives it
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=1000))]
    files: u16,
    /// Which servers must be able to load the files. That matters only if fields of hashes expire
    #[arg(long = "for", value_name = "SERVER", default_value = "any")]
    server: TargetServer,
    /// With `--for any`, write the fields that expire as if they did not
    #[arg(long)]
    drop_field_expiries: bool,
    /// How the servers store a stream's value of exactly 16,378 bytes: `old` as Redis 7.0 does, or `new` as Redis
    /// 8.8 and Valkey 9.1 do. Needed only if there is such a value
    #[arg(long, value_name = "LAYOUT", value_parser = stream_layout_parser())]
    stream_layout: Option<StreamLayout>,
    /// Whose backup to export, if several clusters have written to that URL
    #[arg(long, value_name = "ID", value_parser = backup_source::parse_cluster)]
    cluster: Option<ClusterId>,
    /// Leave out the writes after this time, such as 2027-03-01T14:30:00Z or "10m ago"
    #[arg(long, value_name = "TIME", value_parser = backup_source::parse_time)]
    until: Option<u64>,
    /// Go by the backup's dates even if clocks have been set, so that they may be wrong
    #[arg(long, requires = "until")]
    trust_dates: bool,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum TargetServer {
    /// Redis 5 or later, or any Valkey
    Any,
    /// Redis 7.4 or later
    Redis,
    /// Valkey 9 or later
    Valkey,
}

fn stream_layout_parser() -> impl TypedValueParser<Value = StreamLayout> {
    PossibleValuesParser::new(["old", "new"])
        .map(|word| if word == "old" { StreamLayout::Old } else { StreamLayout::New })
}

pub async fn run(args: ExportArgs) -> anyhow::Result<ExitCode> {
    BackupSource::with(args.from.clone(), move |source| export(source, &args)).await?;
    Ok(ExitCode::SUCCESS)
}

fn export(source: &BackupSource, args: &ExportArgs) -> anyhow::Result<()> {
    let survey = source.survey(args.cluster)?;
    let cluster = survey.catalog.cluster;
    let plan = backup_source::plan(&survey, &[SlotSpan::ALL], args.until, args.trust_dates)?;
    let moments =
        describe_moments(&plan).filter(|_| plan.errors.is_empty()).with_context(|| {
            format!("some slots cannot be exported:{}", describe_errors(&plan.errors))
        })?;
    let path_of = |slots: SlotSpan| args.to.join(crate::rdb_paths::export_name(slots));
    let spans = divide_slots(args.files);
    fs::create_dir_all(&args.to).with_context(|| format!("cannot create {}", args.to.display()))?;
    for path in spans.iter().copied().map(path_of) {
        ensure!(
            !path.exists(),
            "{} exists already: remove it, or choose another --to",
            path.display()
        );
    }
    print_line(format!("Exporting cluster {cluster} from {}, as of {moments}.", args.from));

    let origin = RestoreSource {
        announced_us: plan.moment_range_us().map(|(earliest_us, _)| earliest_us),
        ..RestoreSource::backup(args.from.to_string(), cluster, args.until)
    };
    let keys = BackupKeys::new(origin, Geometry::REAL);
    let bar = progress::bar("Exporting", "{human_pos}/{human_len} keys")?;
    bar.set_length(plan.keys);
    let mut files = Vec::new();
    for &slots in &spans {
        files.push(write_file(&keys, &source.store, slots, args, &bar)?.into_temp_path());
    }
    // No file gets its name until all are whole, so that part of an export cannot pass for all of it.
    for (file, slots) in files.into_iter().zip(spans) {
        file.persist(path_of(slots))?;
    }
    sync_directory(&args.to)?;
    let keys = format::count(bar.position() as usize, "key");
    drop(bar);
    print_line(format!(
        "Wrote {keys} to {} in {}.",
        format::count(args.files.into(), "file"),
        args.to.display()
    ));
    Ok(())
}

fn sync_directory(path: &Path) -> io::Result<()> {
    fs::File::open(path)?.sync_all()
}

/// Equal shares of the slots. The sums are in `f32`, so that they round as those of `redis-cli` do.
fn divide_slots(masters: u16) -> Vec<SlotSpan> {
    let share = f32::from(HashSlot::COUNT) / f32::from(masters);
    let (mut first, mut cursor) = (0, 0.0);
    let next_span = |index| {
        cursor += share;
        let last =
            if index == masters { SlotSpan::ALL.last } else { (cursor - 1.0_f32).round() as u16 };
        SlotSpan { first: std::mem::replace(&mut first, last + 1), last }
    };
    (1..=masters).map(next_span).collect()
}

fn write_file(
    keys: &BackupKeys,
    store: &dyn ObjectStore,
    slots: SlotSpan,
    args: &ExportArgs,
    bar: &ProgressBar,
) -> anyhow::Result<NamedTempFile> {
    let unwritable = || format!("cannot write in {}", args.to.display());
    let dialect = match args.server {
        TargetServer::Any => Dialect::Common,
        TargetServer::Redis => Dialect::Redis,
        TargetServer::Valkey => Dialect::Valkey,
    };
    let temporary = NamedTempFile::new_in(&args.to).with_context(unwritable)?;
    let mut file = FileWriter::new(BufWriter::with_capacity(1 << 20, temporary), dialect)?;
    args.stream_layout.into_iter().for_each(|layout| file.set_stream_layout(layout));
    let now_ms = runtime::clock::now().unix_us / 1000;
    let mut write_key = |key: WholeKey| {
        let Some(WholeKey { name, value, expires_at_ms }) = key.without_expired(now_ms) else {
            return Ok(());
        };
        ensure!(
            dialect != Dialect::Common || args.drop_field_expiries || !value.has_expiring_fields(),
            "the hash {} has fields that expire, which Redis and Valkey store differently: add \
             `--for redis`, `--for valkey` or --drop-field-expiries",
            format::key(&name)
        );
        ensure!(
            args.stream_layout.is_some() || !StreamLayout::matters_to(&value),
            "the stream {} has a field or a value of exactly {DISPUTED_TEXT_BYTES} bytes. Servers store that \
             in two ways, and crash on the other: add `--stream-layout old` for those that do as Redis \
             7.0 does, or `--stream-layout new` for those that do as Redis 8.8 and Valkey 9.1 do",
            format::key(&name)
        );
        bar.inc(1);
        file.write_key(&name, &value, expires_at_ms).with_context(unwritable)
    };

    // A collection's count comes before its members, so each key is written when the next begins.
    let (mut current, mut failure) = (None::<WholeKey>, None);
    let outcome = keys.read(store, slots, &mut |piece| {
        let KeyPiece { key: name, is_first, value, expires_at_ms, .. } = piece;
        if let Some(key) = current.as_mut().filter(|_| !is_first) {
            key.value.append(value.clone());
            return Ok(());
        }
        if piece.is_repaired {
            bar.suspend(|| print_line(describe_repair(name)));
        }
        let next = WholeKey { name: name.to_vec(), value: value.clone(), expires_at_ms };
        current
            .replace(next)
            .map_or(Ok(()), &mut write_key)
            .map_err(|error| BackupError::Store(StoreError(failure.insert(error).to_string())))
    });
    failure.map_or(Ok(()), Err)?;
    outcome?;
    current.map_or(Ok(()), write_key)?;
    let mut out = file.finish().with_context(unwritable)?;
    out.flush().and_then(|()| out.get_ref().as_file().sync_all()).with_context(unwritable)?;
    Ok(out.into_parts().0)
}

struct WholeKey {
    name: Vec<u8>,
    value: Value,
    expires_at_ms: Option<u64>,
}

impl WholeKey {
    fn without_expired(mut self, now_ms: u64) -> Option<Self> {
        let is_live = |expiry: Option<u64>| expiry.is_none_or(|at_ms| at_ms >= now_ms);
        if let Value::Hash(fields) = &mut self.value {
            fields.retain(|field| is_live(field.expires_at_ms));
            fields.first()?;
        }
        is_live(self.expires_at_ms).then_some(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slots_are_divided_as_redis_cli_divides_them() {
        let ends = |masters| divide_slots(masters).iter().map(|it| it.last).collect::<Vec<_>>();
        assert_eq!(ends(1), [16383]);
        assert_eq!(ends(3), [5460, 10922, 16383]);
        assert_eq!(ends(7), [2340, 4680, 7021, 9361, 11702, 14042, 16383]);
    }
}
