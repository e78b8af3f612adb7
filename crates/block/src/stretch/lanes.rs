//! BLAKE3's compression function in vectors, written once and compiled for each width.

use super::{BLOCK_BYTES, BLOCKS, GROUP, Group, Sign, Stretcher, Sum, WORDS};

const IV: [u32; 4] = [0x6a09_e667, 0xbb67_ae85, 0x3c6e_f372, 0xa54f_f53a];
const CHUNK_START: u32 = 1;
const CHUNK_END: u32 = 2;
const ROOT: u32 = 8;
const KEYED_HASH: u32 = 16;

/// The order in which each round takes the message's words.
const SCHEDULE: [[usize; WORDS]; 7] = {
    const PERMUTATION: [usize; WORDS] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
    let (mut schedule, mut at) = ([[0; WORDS]; 7], 0);
    while at < 7 * WORDS {
        let (round, word) = (at / WORDS, at % WORDS);
        schedule[round][word] =
            if round == 0 { word } else { schedule[round - 1][PERMUTATION[word]] };
        at += 1;
    }
    schedule
};

pub(super) fn stretchers() -> impl Iterator<Item = Stretcher> {
    // SAFETY: it is returned only if the processor has these instructions.
    let avx512: Stretcher = |key, group, sum| unsafe { avx512::stretch(key, group, sum) };
    // SAFETY: likewise.
    let avx2: Stretcher = |key, group, sum| unsafe { avx2::stretch(key, group, sum) };
    let has_avx512 = is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512bw");
    has_avx512.then_some(avx512).into_iter().chain(is_x86_feature_detected!("avx2").then_some(avx2))
}

fn words<const N: usize>(bytes: &[u8]) -> [u32; N] {
    std::array::from_fn(|word| u32::from_le_bytes(bytes.as_chunks().0[word]))
}

/// The seven rounds. `$message` gives a word's vector.
macro_rules! rounds {
    ($state:ident, $message:expr) => {
        rounds!($state, $message; 0 1 2 3 4 5 6)
    };
    ($state:ident, $message:expr; $($round:literal)*) => {$(
        let word = |at: usize| $message(SCHEDULE[$round][at]);
        rounds!(@mix $state, word; 0 4 8 12, 0; 1 5 9 13, 2; 2 6 10 14, 4; 3 7 11 15, 6);
        rounds!(@mix $state, word; 0 5 10 15, 8; 1 6 11 12, 10; 2 7 8 13, 12; 3 4 9 14, 14);
    )*};
    (@mix $state:ident, $word:ident; $($a:literal $b:literal $c:literal $d:literal, $at:literal);*) => {
        $(rounds!(@half $state, $word($at), $a $b $c $d, 16 12);)*
        $(rounds!(@half $state, $word($at + 1), $a $b $c $d, 8 7);)*
    };
    (@half $state:ident, $word:expr, $a:literal $b:literal $c:literal $d:literal, $long:literal $short:literal) => {
        $state[$a] = add(add($state[$a], $word), $state[$b]);
        $state[$d] = rotate!(xor($state[$d], $state[$a]), $long);
        $state[$c] = add($state[$c], $state[$d]);
        $state[$b] = rotate!(xor($state[$b], $state[$c]), $short);
    };
}

/// For a module that names its `Vector`, the operations on it, and `output_rounds`, which takes
/// `$together` states.
macro_rules! stretch {
    ($features:literal, $together:literal) => {
        const LANES: usize = size_of::<Vector>() / 4;

        #[target_feature(enable = $features)]
        pub fn stretch(key: &[u8; 32], group: &Group, sum: &mut Sum) {
            let key = words(key);
            let (mut firsts, mut count) = ([[0; BLOCK_BYTES]; GROUP], 0);
            for (_, padded, length) in group.inputs() {
                firsts[count] = *padded.first_chunk().expect("it has two");
                count += usize::from(length > BLOCK_BYTES);
            }
            let mut chains = [[0; 8]; GROUP];
            let runs = firsts.as_chunks().0.iter().zip(chains.as_chunks_mut().0);
            for (firsts, chains) in runs.take(count.div_ceil(LANES)) {
                compress_firsts(&key, firsts, chains);
            }
            let mut chains = chains.iter();
            for (sign, padded, length) in group.inputs() {
                let (chain, skipped, flags) = match length > BLOCK_BYTES {
                    true => (chains.next().expect("it was counted"), BLOCK_BYTES, 0),
                    false => (&key, 0, CHUNK_START),
                };
                let last = padded[skipped..].first_chunk().expect("it has two");
                add_output(chain, last, length - skipped, flags, sign, sum);
            }
        }

        /// The chaining value after each input's first block.
        #[target_feature(enable = $features)]
        fn compress_firsts(
            key: &[u32; 8],
            firsts: &[[u8; BLOCK_BYTES]; LANES],
            chains: &mut [[u32; 8]; LANES],
        ) {
            let mut message = [[0; LANES]; WORDS];
            for (lane, first) in firsts.iter().enumerate() {
                (0..).zip(words::<WORDS>(first)).for_each(|(at, word)| message[at][lane] = word);
            }
            let mut state = start(key, all(0), BLOCK_BYTES, KEYED_HASH | CHUNK_START);
            rounds!(state, |word: usize| vector(message[word]));
            for word in 0..8 {
                let lanes = lanes(xor(state[word], state[word + 8]));
                chains.iter_mut().zip(lanes).for_each(|(chain, lane)| chain[word] = lane);
            }
        }

        #[inline(never)]
        #[target_feature(enable = $features)]
        fn add_output(
            chain: &[u32; 8],
            last: &[u8; BLOCK_BYTES],
            length: usize,
            flags: u32,
            sign: Sign,
            sum: &mut Sum,
        ) {
            let flags = flags | KEYED_HASH | CHUNK_END | ROOT;
            let counters: [u32; LANES] = std::array::from_fn(|lane| lane as u32);
            for first in (0..BLOCKS / LANES).step_by($together) {
                let mut states = [start(chain, vector(counters), length, flags); $together];
                for (run, state) in (first..).zip(&mut states) {
                    state[12] = add(state[12], all((run * LANES) as i32));
                }
                output_rounds(&mut states, last);
                for (run, state) in (first..).zip(&states) {
                    for word in 0..WORDS {
                        let other =
                            if word < 8 { state[word + 8] } else { all(chain[word - 8] as i32) };
                        let output = xor(state[word], other);
                        let place = sum.0[word].as_chunks_mut::<LANES>().0[run].as_mut_ptr();
                        // SAFETY: these are a vector's worth of integers, and a sum is aligned.
                        let place = unsafe { &mut *place.cast::<Vector>() };
                        *place = match sign {
                            Sign::Plus => add_halves(*place, output),
                            Sign::Minus => subtract_halves(*place, output),
                        };
                    }
                }
            }
        }

        #[inline]
        #[target_feature(enable = $features)]
        fn start(chain: &[u32; 8], counters: Vector, length: usize, flags: u32) -> [Vector; WORDS] {
            let mut state = [all(0); WORDS];
            for (word, start) in state.iter_mut().zip(chain.iter().chain(&IV)) {
                *word = all(*start as i32);
            }
            (state[12], state[14], state[15]) = (counters, all(length as i32), all(flags as i32));
            state
        }

        #[inline(always)]
        fn vector(lanes: [u32; LANES]) -> Vector {
            // SAFETY: every pattern of bits is valid for both.
            unsafe { std::mem::transmute(lanes) }
        }

        #[inline(always)]
        fn lanes(vector: Vector) -> [u32; LANES] {
            // SAFETY: every pattern of bits is valid for both.
            unsafe { std::mem::transmute(vector) }
        }
    };
}

mod avx512 {
    use std::arch::x86_64::{
        __m512i as Vector, _mm512_add_epi16 as add_halves, _mm512_add_epi32 as add,
        _mm512_ror_epi32, _mm512_set1_epi32 as all, _mm512_sub_epi16 as subtract_halves,
        _mm512_xor_si512 as xor,
    };

    use super::*;

    macro_rules! rotate {
        ($words:expr, $bits:literal) => {
            _mm512_ror_epi32::<$bits>($words)
        };
    }
    stretch!("avx512f,avx512bw", 2);

    /// One state alone waits for its own results, and two fill every register. The compiler spills
    /// them, and takes half as long again.
    #[inline]
    #[target_feature(enable = "avx512f,avx512bw")]
    fn output_rounds([low, high]: &mut [[Vector; WORDS]; 2], message: &[u8; BLOCK_BYTES]) {
        // SAFETY: it reads the message's 16 words, and changes only the registers that it names.
        unsafe {
            std::arch::asm!(
                include_str!("rounds.s"),
                message = in(reg) message.as_ptr(),
                inout("zmm0") low[0], inout("zmm1") low[1], inout("zmm2") low[2],
                inout("zmm3") low[3], inout("zmm4") low[4], inout("zmm5") low[5],
                inout("zmm6") low[6], inout("zmm7") low[7], inout("zmm8") low[8],
                inout("zmm9") low[9], inout("zmm10") low[10], inout("zmm11") low[11],
                inout("zmm12") low[12], inout("zmm13") low[13], inout("zmm14") low[14],
                inout("zmm15") low[15], inout("zmm16") high[0], inout("zmm17") high[1],
                inout("zmm18") high[2], inout("zmm19") high[3], inout("zmm20") high[4],
                inout("zmm21") high[5], inout("zmm22") high[6], inout("zmm23") high[7],
                inout("zmm24") high[8], inout("zmm25") high[9], inout("zmm26") high[10],
                inout("zmm27") high[11], inout("zmm28") high[12], inout("zmm29") high[13],
                inout("zmm30") high[14], inout("zmm31") high[15],
                options(pure, readonly, nostack, preserves_flags),
            );
        }
    }
}

mod avx2 {
    use std::arch::x86_64::{
        __m256i as Vector, _mm256_add_epi16 as add_halves, _mm256_add_epi32 as add,
        _mm256_or_si256, _mm256_set1_epi32 as all, _mm256_slli_epi32, _mm256_srli_epi32,
        _mm256_sub_epi16 as subtract_halves, _mm256_xor_si256 as xor,
    };

    use super::*;

    macro_rules! rotate {
        ($words:expr, $bits:literal) => {{
            let words = $words;
            _mm256_or_si256(
                _mm256_srli_epi32::<$bits>(words),
                _mm256_slli_epi32::<{ 32 - $bits }>(words),
            )
        }};
    }
    stretch!("avx2", 1);

    #[inline]
    #[target_feature(enable = "avx2")]
    fn output_rounds([state]: &mut [[Vector; WORDS]; 1], message: &[u8; BLOCK_BYTES]) {
        rounds!(state, |word: usize| all(i32::from_le_bytes(message.as_chunks().0[word])));
    }
}
