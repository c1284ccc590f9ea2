//! A live import's job in the map, as the operator's commands read and change it.

use std::sync::Arc;

use anyhow::{Context, ensure};
use cluster::{ClusterMap, ImportJob, ImportPhase};
use controller::{AdminReply, AdminRequest};
use mover::{Source, SourceLogin, Switch};

use crate::controller_client::{ControllerClient, unexpected};

pub const NO_IMPORT: &str = "this cluster has no import: start one with `stripewell import --from`";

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

    /// Takes the move over from any earlier command, and stores it in `phase`.
    pub async fn take_over(
        &mut self,
        client: &mut ControllerClient,
        phase: ImportPhase,
    ) -> anyhow::Result<Switch> {
        let mut switch = Switch::open(
            self.map.clone(),
            &self.job,
            &self.servers(client)?,
            client.credentials(),
        )?;
        self.job.source.shards = switch.shards();
        self.store(client, phase).await?;
        switch.follow(&self.job);
        Ok(switch)
    }
}
