//! A uniform sample of the names that a long request goes over, by Vitter's algorithm R.

use crate::random::SplitMix64;

pub struct Reservoir {
    capacity: usize,
    names: Vec<Vec<u8>>,
    name_bytes: usize,
    offered: usize,
}

impl Reservoir {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, names: Vec::new(), name_bytes: 0, offered: 0 }
    }

    pub fn held_bytes(&self) -> usize {
        self.name_bytes
    }

    pub fn offer(&mut self, name: &[u8], random: &mut SplitMix64) {
        self.offered += 1;
        if self.names.len() < self.capacity {
            self.name_bytes += name.len();
            self.names.push(name.to_vec());
        } else if let Some(former) = self.names.get_mut(random.below(self.offered)) {
            self.name_bytes = self.name_bytes - former.len() + name.len();
            *former = name.to_vec();
        }
    }

    pub fn take_names(&mut self) -> Vec<Vec<u8>> {
        std::mem::take(&mut self.names)
    }
}
