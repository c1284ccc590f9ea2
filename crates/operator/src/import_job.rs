//! A live import's job in the map, as the operator's commands read and change it.

use std::sync::Arc;

use anyhow::{Context, ensure};
use cluster::{
    ClusterMap, ImportJob, ImportPhase, ImportSource, MapVersion, StrayWrites, SwitchRecord,
};
use controller::{AdminReply, AdminRequest};
use mover::{Fence, FenceClaim, Source, SourceLogin, Switch};
use runtime::settings::values;

use crate::controller_client::{ControllerClient, unexpected};

pub const NO_IMPORT: &str = "this cluster has no import: start one with `stripewell import --from`";

/// The servers that the operator vouches for.
#[derive(Clone, Default, clap::Args)]
pub struct WithoutArgs {
    /// Forget this server of the source, which is gone for good or serves none of its clients. May be repeated
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', value_parser = values::address)]
    without: Vec<String>,
}

impl WithoutArgs {
    pub fn servers(&self) -> &[String] {
        &self.without
    }
}

/// The latest map that a controller has.
pub async fn read_map(client: &mut ControllerClient) -> anyhow::Result<Arc<ClusterMap>> {
    match client.request(AdminRequest::Map).await? {
        AdminReply::Map(map) => {
            map.context("the cluster has not formed yet: see `stripewell status`")
        }
        other => Err(unexpected(&other)),
    }
}

/// The job, as this command last saw or stored it.
pub struct JobHandle {
    pub map: Arc<ClusterMap>,
    pub job: ImportJob,
}

impl JobHandle {
    pub async fn read(client: &mut ControllerClient) -> anyhow::Result<Option<Self>> {
        let map = read_map(client).await?;
        Ok(map.settings.import.clone().map(|job| Self { map, job }))
    }

    /// Puts a new job into the map, which closes the lanes.
    pub async fn begin(
        client: &mut ControllerClient,
        phase: ImportPhase,
        source: ImportSource,
        switch: SwitchRecord,
    ) -> anyhow::Result<Self> {
        let (id, began) = (runtime::process::seed(), MapVersion::default());
        let job = ImportJob { id, began, revision: 0, phase, retries: 0, source, switch };
        client.request(AdminRequest::SetImport(job.clone().into())).await?;
        Ok(Self { map: read_map(client).await?, job })
    }

    /// Stores the job as it now is, in `phase`. That fails if any other command has changed it meanwhile.
    pub async fn store(
        &mut self,
        client: &mut ControllerClient,
        phase: ImportPhase,
    ) -> anyhow::Result<()> {
        let next = ImportJob { phase, revision: self.job.revision + 1, ..self.job.clone() };
        let reply = client.request(AdminRequest::SetImport(next.clone().into())).await?;
        ensure!(reply == AdminReply::Done, unexpected(&reply));
        self.job = next;
        Ok(())
    }

    /// Takes the job out of the map. Returns the id of the flush that follows, if one does.
    pub async fn end(&self, client: &mut ControllerClient) -> anyhow::Result<u64> {
        let (ImportJob { id, revision, .. }, flush_id) = (&self.job, runtime::process::seed());
        client.request(AdminRequest::EndImport { id: *id, revision: *revision, flush_id }).await?;
        Ok(flush_id)
    }

    pub fn servers(&self, client: &ControllerClient) -> anyhow::Result<Source> {
        Source::new(SourceLogin::unseal(&self.job.source.sealed_login, client.credentials())?)
    }

    /// The name under which this job fences its source.
    pub fn claim(&self) -> FenceClaim {
        FenceClaim::new(&self.map, &self.job)
    }

    /// Connects to the source's servers in place of any earlier command, and notes what they say for the next
    /// [`Self::store`].
    pub fn open_fence(
        &mut self,
        client: &ControllerClient,
        without: &WithoutArgs,
    ) -> anyhow::Result<Fence> {
        let fence = Fence::open(
            &self.servers(client)?,
            &self.job.source,
            Some(&self.claim()),
            without.servers(),
        )?;
        self.job.source.shards = fence.shards();
        Ok(fence)
    }

    /// Takes the move over from any earlier command, and stores it in `phase`.
    pub async fn take_over(
        &mut self,
        client: &mut ControllerClient,
        phase: ImportPhase,
        without: &WithoutArgs,
    ) -> anyhow::Result<Fence> {
        let fence = self.open_fence(client, without)?;
        self.store(client, phase).await?;
        Ok(fence)
    }

    /// Both sides of the move.
    pub fn switch(&self, client: &ControllerClient, fence: Fence) -> anyhow::Result<Switch> {
        Switch::new(fence, self.map.clone(), &self.job, client.credentials())
    }

    /// The writes of clients that the source has taken since the cut-over, by the map or by the source's own record.
    pub fn stray_writes(&self, fence: Option<&mut Fence>) -> anyhow::Result<Option<StrayWrites>> {
        let recorded = self.job.source.shards.iter().find_map(|it| it.record.stray_writes.clone());
        match (recorded, fence) {
            (None, Some(fence)) => fence.stray_writes(),
            (recorded, _) => Ok(recorded),
        }
    }

    /// Gives up whatever clients have written to the source, and has every key sent there again.
    pub async fn overwrite_source(
        &mut self,
        client: &mut ControllerClient,
        switch: &mut Switch,
    ) -> anyhow::Result<()> {
        switch.void_logs()?;
        switch.fence.forget_stray_writes()?;
        self.job.retries += 1;
        self.job.source.shards.iter_mut().for_each(|shard| shard.record.stray_writes = None);
        self.store(client, self.job.phase).await
    }
}
