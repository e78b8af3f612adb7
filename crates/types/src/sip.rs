//! SipHash of short inputs, alone or many side by side.
//!
//! Every node hashes each written key five times, for its place, its tag and its sums. The code is
//! plain Rust over arrays, compiled once for each width of vector.

const LANES: usize = 16;
/// The longest input is one byte short of this many words.
const WORDS_MAX: usize = 17;

type Lanes = [u64; LANES];
type State = [u64; 4];

/// SipHash-`C`-`D`. Unlike the library's, it unrolls for an input of known length.
#[inline(always)]
pub fn sip_hash<const C: usize, const D: usize>(key: &[u8; 16], input: &[u8]) -> u64 {
    let mut state = start(key);
    for bytes in input.as_chunks().0 {
        state = absorb::<C>(state, u64::from_le_bytes(*bytes));
    }
    squeeze::<D>(absorb::<C>(state, last_word(input)))
}

/// Gives the [`sip_hash`] of each input, or if `WIDE` the two words of its 128-bit SipHash.
pub struct SipHashes<const C: usize, const D: usize, const WIDE: bool = false> {
    start: State,
    /// The padded inputs that are not yet hashed, and how many words each has.
    words: [Lanes; WORDS_MAX],
    counts: Lanes,
    waiting: usize,
    hashes: Vec<u64>,
}

impl<const C: usize, const D: usize, const WIDE: bool> SipHashes<C, D, WIDE> {
    /// With room for `count` hashes.
    pub fn new(key: &[u8; 16], count: usize) -> Self {
        let [a, b, c, d] = start(key);
        Self {
            start: [a, if WIDE { b ^ 0xee } else { b }, c, d],
            words: [[0; LANES]; WORDS_MAX],
            counts: [0; LANES],
            waiting: 0,
            hashes: Vec::with_capacity(count << u8::from(WIDE)),
        }
    }

    /// Panics if `input` has over 135 bytes.
    #[inline(always)]
    pub fn push(&mut self, input: &[u8]) {
        let (lane, whole) = (self.waiting % LANES, input.as_chunks().0);
        for (words, bytes) in self.words[..whole.len()].iter_mut().zip(whole) {
            words[lane] = u64::from_le_bytes(*bytes);
        }
        self.words[whole.len()][lane] = last_word(input);
        self.counts[lane] = whole.len() as u64 + 1;
        self.waiting = lane + 1;
        if self.waiting == LANES {
            self.hash_waiting();
        }
    }

    /// The hashes, in their inputs' order.
    pub fn finish(mut self) -> Vec<u64> {
        if self.waiting > 0 {
            self.hash_waiting();
        }
        self.hashes
    }

    fn hash_waiting(&mut self) {
        let [first, second] = self.widest();
        if WIDE {
            let pairs: [_; LANES] = std::array::from_fn(|lane| [first[lane], second[lane]]);
            self.hashes.extend_from_slice(pairs[..self.waiting].as_flattened());
        } else {
            self.hashes.extend_from_slice(&first[..self.waiting]);
        }
        self.waiting = 0;
    }

    fn widest(&self) -> [Lanes; 2] {
        #[cfg(target_arch = "x86_64")]
        {
            #[target_feature(enable = "avx512f")]
            fn avx512<const C: usize, const D: usize, const WIDE: bool>(
                it: &SipHashes<C, D, WIDE>,
            ) -> [Lanes; 2] {
                it.hash_lanes()
            }
            #[target_feature(enable = "avx2")]
            fn avx2<const C: usize, const D: usize, const WIDE: bool>(
                it: &SipHashes<C, D, WIDE>,
            ) -> [Lanes; 2] {
                it.hash_lanes()
            }
            if is_x86_feature_detected!("avx512f") {
                // SAFETY: the processor has AVX-512.
                return unsafe { avx512(self) };
            } else if is_x86_feature_detected!("avx2") {
                // SAFETY: the processor has AVX2.
                return unsafe { avx2(self) };
            }
        }
        self.hash_lanes()
    }

    #[inline(always)]
    fn hash_lanes(&self) -> [Lanes; 2] {
        let [mut a, mut b, mut c, mut d] = self.start.map(|word| [word; LANES]);
        let longest = self.counts.into_iter().fold(0, u64::max);
        for (words, at) in self.words.iter().zip(0..longest) {
            for lane in 0..LANES {
                let next = absorb::<C>([a[lane], b[lane], c[lane], d[lane]], words[lane]);
                // A lane whose input has ended keeps its state.
                let live = u64::from(at < self.counts[lane]).wrapping_neg();
                a[lane] ^= (a[lane] ^ next[0]) & live;
                b[lane] ^= (b[lane] ^ next[1]) & live;
                c[lane] ^= (c[lane] ^ next[2]) & live;
                d[lane] ^= (d[lane] ^ next[3]) & live;
            }
        }
        for lane in 0..LANES {
            let state = [a[lane], b[lane], c[lane], d[lane]];
            [a[lane], b[lane]] =
                if WIDE { squeeze_wide::<D>(state) } else { [squeeze::<D>(state), 0] };
        }
        [a, b]
    }
}

#[inline(always)]
fn start(key: &[u8; 16]) -> State {
    const START: &[[u8; 8]] = b"somepseudorandomlygeneratedbytes".as_chunks().0;
    let key = key.as_chunks().0;
    std::array::from_fn(|at| u64::from_be_bytes(START[at]) ^ u64::from_le_bytes(key[at % 2]))
}

/// The bytes after the whole words, and the length.
#[inline(always)]
fn last_word(input: &[u8]) -> u64 {
    let rest = match input.last_chunk() {
        Some(last) => u64::from_le_bytes(*last) >> 8 >> (56 - input.len() % 8 * 8),
        None => input.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)),
    };
    rest | (input.len() as u64) << 56
}

#[inline(always)]
fn absorb<const C: usize>([a, b, c, d]: State, word: u64) -> State {
    let [a, b, c, d] = rounds::<C>([a, b, c, d ^ word]);
    [a ^ word, b, c, d]
}

#[inline(always)]
fn squeeze<const D: usize>([a, b, c, d]: State) -> u64 {
    let [a, b, c, d] = rounds::<D>([a, b, c ^ 0xff, d]);
    a ^ b ^ c ^ d
}

#[inline(always)]
fn squeeze_wide<const D: usize>([a, b, c, d]: State) -> [u64; 2] {
    let [a, b, c, d] = rounds::<D>([a, b, c ^ 0xee, d]);
    let [e, f, g, h] = rounds::<D>([a, b ^ 0xdd, c, d]);
    [a ^ b ^ c ^ d, e ^ f ^ g ^ h]
}

#[inline(always)]
fn rounds<const COUNT: usize>([mut a, mut b, mut c, mut d]: State) -> State {
    for _ in 0..COUNT {
        (a, c) = (a.wrapping_add(b), c.wrapping_add(d));
        (b, d) = (b.rotate_left(13) ^ a, d.rotate_left(16) ^ c);
        (a, c) = (a.rotate_left(32).wrapping_add(d), c.wrapping_add(b));
        (b, d) = (b.rotate_left(17) ^ c, d.rotate_left(21) ^ a);
        c = c.rotate_left(32);
    }
    [a, b, c, d]
}

#[test]
fn it_agrees_with_the_library_at_every_length_in_every_lane() {
    use siphasher::sip::{SipHasher13, SipHasher24};
    let bytes: [u8; 8 * WORDS_MAX - 1] = std::array::from_fn(|at| (at * 37 + 200) as u8);
    let key = bytes.last_chunk().unwrap();
    for count in (0..2 * LANES).chain([LANES * (bytes.len() + 2)]) {
        // The lengths' period is odd, so each comes in every lane.
        let inputs = (0..count).map(|at| &bytes[..((at * 97 + count) % 137).min(bytes.len())]);
        let (mut few, mut more) = (SipHashes::<1, 3>::new(key, 0), SipHashes::<2, 4>::new(key, 0));
        for input in inputs.clone() {
            few.push(input);
            more.push(input);
        }
        let expected = inputs.clone().map(|input| SipHasher13::new_with_key(key).hash(input));
        assert!(inputs.clone().map(|input| sip_hash::<1, 3>(key, input)).eq(expected.clone()));
        assert!(few.finish().into_iter().eq(expected), "{count} inputs");
        let mut wide = SipHashes::<2, 4, true>::new(key, 0);
        inputs.clone().for_each(|input| wide.push(input));
        let library = siphasher::sip128::SipHasher24::new_with_key(key);
        let expected = inputs.clone().flat_map(|it| <[_; 2]>::from(library.hash(it).as_u64()));
        assert!(wide.finish().into_iter().eq(expected), "{count} inputs");
        let expected = inputs.map(|input| SipHasher24::new_with_key(key).hash(input));
        assert!(more.finish().into_iter().eq(expected), "{count} inputs");
    }
}
