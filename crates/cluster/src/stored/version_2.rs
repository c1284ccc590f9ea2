//! Raises what was stored at cluster version 2 to version 3, since no process speaks version 2 any more.
//!
//! Today's types read version 2 as it is, with the later fields at their defaults. So only the cluster version
//! changes, and with it the versions that each member is taken to support. As with [version 1](super::version_1),
//! every node and controller converts its own copy, and a converted change leads from one converted map to the next.

use crate::{ClusterMap, ClusterSettings, MapChange, Member, ProtocolVersion, VersionRange};

/// The version that release 0.2.0 wrote, as did release 0.3.0 until an operator had raised it.
pub const VERSION: ProtocolVersion = ProtocolVersion(2);
/// What a converted member is taken to support. No release supports just this, so it also marks the conversion.
const CONVERTED: VersionRange = VersionRange::new(3, 3);

pub(super) fn convert_map(map: &mut ClusterMap) {
    convert(Some(&mut map.settings), map.members.values_mut());
}

pub(super) fn convert_change(change: &mut MapChange) {
    let members = change.members.iter_mut().filter_map(|(_, member)| member.as_mut());
    convert(change.settings.as_deref_mut(), members);
}

fn convert<'a>(
    settings: Option<&mut ClusterSettings>,
    members: impl Iterator<Item = &'a mut Member>,
) {
    if let Some(settings) = settings {
        settings.cluster_version = CONVERTED.newest;
    }
    members.for_each(|member| member.profile.versions = CONVERTED);
}

/// Whether a change could be applied only to a map of version 2.
pub(super) fn is_only_for_version_2(change: &MapChange) -> bool {
    let mut members = change.members.iter().filter_map(|(_, member)| member.as_ref());
    change.settings.as_ref().is_some_and(|settings| settings.cluster_version == VERSION)
        || members.any(|member| member.profile.versions.newest == VERSION)
}

/// Whether `map` was converted as it was read, and no node has joined it since.
///
/// A node that still speaks version 2 then has the same version of the map with other contents.
pub fn is_freshly_converted(map: &ClusterMap) -> bool {
    map.members.values().all(|member| member.profile.versions == CONVERTED)
}
