//! A [`Window`] for each database that has a crowd of requests at this node.

use std::sync::Arc;

use parking_lot::Mutex;
use roost_format::DatabaseName;
use roost_protocol::window::{Change, End, Window};
use rustc_hash::FxHashMap;

use super::Places;
use crate::runtime::tasks::Tasks;
use crate::world::Instant;

#[derive(Default)]
pub(crate) struct Windows(Mutex<FxHashMap<DatabaseName, Counted>>);

struct Counted {
    crowd: Arc<Crowd>,
    members: usize,
}

struct Crowd {
    name: DatabaseName,
    places: Places,
    window: Mutex<Window>,
}

/// One request of a crowd. Its place, once it has one, is free again when this is dropped.
pub(crate) struct Member<'a> {
    windows: &'a Windows,
    tasks: &'a Tasks,
    crowd: Arc<Crowd>,
    entered: Option<Instant>,
    end: End,
}

impl Windows {
    pub async fn enter<'a>(
        &'a self,
        tasks: &'a Tasks,
        name: &DatabaseName,
        nodes: usize,
    ) -> Member<'a> {
        let gather = || {
            let window = Window::new(nodes);
            let places = Places::new(window.size());
            let crowd = Crowd { name: name.clone(), places, window: Mutex::new(window) };
            Counted { crowd: Arc::new(crowd), members: 0 }
        };
        let crowd = {
            let mut crowds = self.0.lock();
            let counted = crowds.entry(name.clone()).or_insert_with(gather);
            counted.members += 1;
            counted.crowd.clone()
        };
        let mut member =
            Member { windows: self, tasks, crowd, entered: None, end: End::Unanswered };
        member.crowd.places.take(tasks).await.keep();
        member.entered = Some(tasks.now());
        member
    }
}

impl Member<'_> {
    pub fn leave_answered(mut self) {
        self.end = End::Answered;
    }
}

impl Drop for Member<'_> {
    fn drop(&mut self) {
        let (Crowd { name, places, window }, tasks) = (&*self.crowd, self.tasks);
        if let Some(entered) = self.entered {
            let now = tasks.now();
            let is_full = places.longest_wait(now).is_some();
            let freed = match window.lock().handle_ended(self.end, entered, now, is_full) {
                Change::Shrinks => 0,
                Change::Stays => 1,
                Change::Grows => 2,
            };
            places.add(freed, tasks);
        }
        let mut crowds = self.windows.0.lock();
        let counted = crowds.get_mut(name).expect("a crowd is listed while it has members");
        counted.members -= 1;
        if counted.members == 0 {
            crowds.remove(name);
        }
    }
}
