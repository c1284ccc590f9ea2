//! Raises what was stored at cluster version 2 or 3 to version 4, since no process speaks those versions any more.
//!
//! Today's types read them as they are, with the later fields at their defaults. So only the cluster version
//! changes, and with it the versions that each member is taken to support. As with [version 1](super::version_1),
//! every node and controller converts its own copy, and a converted change leads from one converted map to the next.

use crate::{ClusterMap, ClusterSettings, MapChange, Member, ProtocolVersion, VersionRange};

/// The version that release 0.3.0 wrote, as did release 0.4.0 until an operator had raised it.
pub const NEWEST: ProtocolVersion = ProtocolVersion(3);
/// What a converted member is taken to support. No release supports just this, so it also marks the conversion.
const CONVERTED: VersionRange = VersionRange::new(4, 4);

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

/// Whether a change could be applied only to a map of such a version.
pub(super) fn needs_conversion(change: &MapChange) -> bool {
    let mut members = change.members.iter().filter_map(|(_, member)| member.as_ref());
    change.settings.as_ref().is_some_and(|settings| settings.cluster_version <= NEWEST)
        || members.any(|member| member.profile.versions.newest <= NEWEST)
}

/// Whether `map` was converted as it was read, and no node has joined it since.
///
/// A node that still speaks such a version then has the same version of the map with other contents.
pub fn is_freshly_converted(map: &ClusterMap) -> bool {
    map.members.values().all(|member| member.profile.versions == CONVERTED)
}
