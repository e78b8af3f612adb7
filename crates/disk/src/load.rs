//! How busy the device has been lately.

const WINDOW_NS: u64 = 100_000_000;

/// Busy time in the current window, plus the part of the last one that is still recent.
#[derive(Debug, Default)]
pub(crate) struct Load {
    window: u64,
    current_ns: u64,
    previous_ns: u64,
}

impl Load {
    pub fn add(&mut self, now_ns: u64, busy_ns: u64) {
        let window = now_ns / WINDOW_NS;
        if window > self.window {
            self.previous_ns = if window == self.window + 1 { self.current_ns } else { 0 };
            self.current_ns = 0;
            self.window = window;
        }
        self.current_ns += busy_ns;
    }

    pub fn share(&mut self, now_ns: u64) -> f32 {
        self.add(now_ns, 0);
        let still_recent = 1.0 - (now_ns % WINDOW_NS) as f32 / WINDOW_NS as f32;
        let busy_ns = self.current_ns as f32 + self.previous_ns as f32 * still_recent;
        (busy_ns / WINDOW_NS as f32).min(1.0)
    }
}
