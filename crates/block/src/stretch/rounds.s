# BLAKE3's seven rounds on two states, in zmm0-15 and zmm16-31, with one message in every lane.

.macro half_mix a, b, c, d, word, long, short
    vpaddd zmm\a, zmm\a, dword ptr [{message} + 4 * \word]{{1to16}}
    vpaddd zmm\a, zmm\a, zmm\b
    vpxord zmm\d, zmm\d, zmm\a
    vprord zmm\d, zmm\d, \long
    vpaddd zmm\c, zmm\c, zmm\d
    vpxord zmm\b, zmm\b, zmm\c
    vprord zmm\b, zmm\b, \short
.endm

.macro columns w0, w1, w2, w3, long, short
    half_mix 0, 4, 8, 12, \w0, \long, \short
    half_mix 1, 5, 9, 13, \w1, \long, \short
    half_mix 2, 6, 10, 14, \w2, \long, \short
    half_mix 3, 7, 11, 15, \w3, \long, \short
    half_mix 16, 20, 24, 28, \w0, \long, \short
    half_mix 17, 21, 25, 29, \w1, \long, \short
    half_mix 18, 22, 26, 30, \w2, \long, \short
    half_mix 19, 23, 27, 31, \w3, \long, \short
.endm

.macro diagonals w0, w1, w2, w3, long, short
    half_mix 0, 5, 10, 15, \w0, \long, \short
    half_mix 1, 6, 11, 12, \w1, \long, \short
    half_mix 2, 7, 8, 13, \w2, \long, \short
    half_mix 3, 4, 9, 14, \w3, \long, \short
    half_mix 16, 21, 26, 31, \w0, \long, \short
    half_mix 17, 22, 27, 28, \w1, \long, \short
    half_mix 18, 23, 24, 29, \w2, \long, \short
    half_mix 19, 20, 25, 30, \w3, \long, \short
.endm

# One round, and then the rest with the message's words permuted.
.macro rounds left, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p
    columns \a, \c, \e, \g, 16, 12
    columns \b, \d, \f, \h, 8, 7
    diagonals \i, \k, \m, \o, 16, 12
    diagonals \j, \l, \n, \p, 8, 7
    .if \left > 1
        rounds (\left-1), \c, \g, \d, \k, \h, \a, \e, \n, \b, \l, \m, \f, \j, \o, \p, \i
    .endif
.endm

rounds 7, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15

.purgem half_mix
.purgem columns
.purgem diagonals
.purgem rounds
