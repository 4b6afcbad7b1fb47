// Opens synapse records with vector instructions. Highway includes it once for each instruction set.
#if defined(SPIKEMUX_RECORDS_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef SPIKEMUX_RECORDS_INL
#undef SPIKEMUX_RECORDS_INL
#else
#define SPIKEMUX_RECORDS_INL
#endif

#include <bit>
#include <cstring>
#include <utility>

#include "simulator/dynamics/vectors/lanes-inl.hpp"
#include "simulator/engine/rows/synapse_store.hpp"

HWY_BEFORE_NAMESPACE();
namespace spikemux::sim::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
using Words = hn::CappedTag<std::uint32_t, 16>;
using WordVector = hn::Vec<Words>;
constexpr Words words;
using Floats = hn::RebindToFloat<Words>;
constexpr Floats floats;
constexpr hn::RebindToSigned<Words> ints;
constexpr std::size_t most_lanes = 16;

/// The shuffles that load the first and the last four bytes of as many records as a vector has lanes.
struct RecordLoader {
  explicit constexpr RecordLoader(std::size_t bytes) : record_bytes(bytes) {
    // Bytes can be shuffled only within 16, so first move each pair of records' words there.
    for (std::size_t pair = 0; pair < most_lanes / 4; ++pair) {
      const std::size_t start = 2 * pair * bytes;
      for (std::size_t word = 0; word < 4; ++word) word_order[4 * pair + word] = start / 4 + word;
      for (std::size_t byte = 0; byte < 16; ++byte) {
        const std::size_t in_record =
            byte % 8 < 4 ? byte % 4 : std::max<std::size_t>(bytes + byte % 4, 4) - 4;
        byte_order[16 * pair + byte] = std::min<std::size_t>(15, start % 4 + byte / 8 * bytes + in_record);
      }
    }
  }

  template <class D>
  HWY_INLINE void load(D d, const std::byte* records, hn::Vec<D>& first, hn::Vec<D>& last) const {
#if HWY_TARGET == HWY_SCALAR
    std::uint64_t record = 0;
    std::memcpy(&record, records, sizeof record);
    first = hn::Set(d, static_cast<std::uint32_t>(record));
    last = hn::Set(d, static_cast<std::uint32_t>(record << (64 - 8 * record_bytes) >> 32));
#else
    const auto lower = spread(d, records);
    const auto upper = spread(d, records + hn::Lanes(d) / 2 * record_bytes);
    first = hn::ConcatEven(d, upper, lower);
    last = hn::ConcatOdd(d, upper, lower);
#endif
  }

#if HWY_TARGET != HWY_SCALAR
  /// Half a vector's worth of records, each in eight bytes.
  template <class D>
  HWY_INLINE hn::Vec<D> spread(D d, const std::byte* records) const {
    const hn::Repartition<std::uint8_t, D> bytes;
    const auto packed = hn::BitCast(d, hn::LoadU(bytes, reinterpret_cast<const std::uint8_t*>(records)));
    const auto pairs = hn::TableLookupLanes(packed, hn::SetTableIndices(d, word_order));
    return hn::BitCast(d, hn::TableLookupBytes(pairs, hn::LoadU(bytes, byte_order)));
  }
#endif

  std::size_t record_bytes;
  std::uint32_t word_order[most_lanes] = {};
  std::uint8_t byte_order[4 * most_lanes] = {};
};

/// By the size of a record.
inline constexpr RecordLoader loaders[] = {RecordLoader(0), RecordLoader(1), RecordLoader(2),
                                           RecordLoader(3), RecordLoader(4), RecordLoader(5),
                                           RecordLoader(6), RecordLoader(7), RecordLoader(8)};

/// Some neighbouring synapses.
struct Opened {
  WordVector targets;
  WordVector delays;
  hn::Vec<Floats> weights;
};

/// Calls use(open) once, where open(record) gives the Opened from there on. All that it reads are copies,
/// which no store can alias.
template <class Use>
HWY_INLINE void with_opener(const RecordFormat& format, Use use) {
  const RecordLoader loader = loaders[format.bytes];
  const int target_bits = static_cast<int>(format.target_bits);
  const WordVector target_mask = hn::Set(words, (1U << target_bits) - 1);
  const WordVector delay_mask = hn::Set(words, (1U << format.delay_bits) - 1);
  const WordVector min_delay = hn::Set(words, format.min_delay);
  const auto use_with = [&](auto load, auto decode) SPIKEMUX_INLINE_LAMBDA {
    use([&](const std::byte* record) SPIKEMUX_INLINE_LAMBDA {
      WordVector address;
      WordVector code;
      load(record, address, code);
      return Opened{hn::And(address, target_mask),
                    hn::And(hn::ShiftRightSame(address, target_bits), delay_mask) + min_delay, decode(code)};
    });
  };
  const auto load_any = [&](const std::byte* at, WordVector& address, WordVector& code)
                            HWY_ATTR { loader.load(words, at, address, code); };
  const auto load_two_bytes = [](const std::byte* at, WordVector& address, WordVector& code) HWY_ATTR {
    const hn::Rebind<std::uint16_t, Words> halves;
    code = address = hn::PromoteTo(words, hn::LoadU(halves, reinterpret_cast<const std::uint16_t*>(at)));
  };

  // The inverse of RecordFormat::encode.
  const int shift = static_cast<int>(32 - format.weight_bits);
  const float* palette = format.palette.data();
  if (format.weight_bits == 0) {
    const auto same = [weight = format.palette.empty() ? 0 : palette[0]](WordVector)
                          HWY_ATTR { return hn::Set(floats, weight); };
    return format.bytes == 2 ? use_with(load_two_bytes, same) : use_with(load_any, same);
  }
  if (format.palette.size() > hn::Lanes(words)) {
    return use_with(load_any, [=](WordVector code) HWY_ATTR {
      return hn::GatherIndex(floats, palette, hn::BitCast(ints, hn::ShiftRightSame(code, shift)));
    });
  }
  if (!format.palette.empty()) {
    float table[most_lanes] = {};
    std::ranges::copy(format.palette, table);
    return use_with(load_any, [&](WordVector code) HWY_ATTR {
      const auto positions = hn::BitCast(ints, hn::ShiftRightSame(code, shift));
      return hn::TableLookupLanes(hn::LoadU(floats, table), hn::IndicesFromVec(floats, positions));
    });
  }
  // Mostly a type has one sign and no tiny weights. The shorter chain then saves a third of the opening.
  if (format.sign_mask == 0 &&
      format.magnitude_offset >= std::bit_cast<std::uint32_t>(format.smallest_whole)) {
    return use_with(load_any,
                    [shift, least = format.magnitude_offset | format.common_sign](WordVector code) HWY_ATTR {
                      return hn::BitCast(floats, hn::ShiftRightSame(code, shift) + hn::Set(words, least));
                    });
  }
  use_with(load_any,
           [shift, sign_mask = format.sign_mask, offset = format.magnitude_offset,
            common_sign = format.common_sign, whole = format.smallest_whole](WordVector code) HWY_ATTR {
             const WordVector sign = hn::And(code, hn::Set(words, sign_mask));
             const WordVector magnitude = hn::ShiftRightSame(hn::Xor(code, sign), shift);
             const auto stored = hn::BitCast(floats, magnitude + hn::Set(words, offset));
             const auto unstored = hn::Min(stored, (stored + stored) - hn::Set(floats, whole));
             return hn::Or(unstored, hn::BitCast(floats, hn::Or(sign, hn::Set(words, common_sign))));
           });
}

/// Calls take(used, positions, delays, sent, weights) for each vector of the rows' synapses, whose first
/// `used` lanes count.
template <class Take>
HWY_INLINE void for_each_vector(const RecordFormat& format, const std::byte* records,
                                std::span<const RowSpike> rows, std::uint32_t first_target, Take take) {
  with_opener(format, [&, bytes = std::size_t{format.bytes}](auto open) SPIKEMUX_INLINE_LAMBDA {
    for (const RowSpike row : rows) {
      const WordVector sent = hn::Set(words, row.step);
      const std::byte* first = records + row.first * bytes;
      // The partly used vector comes first, since a load past the row's end would wait for another line.
      for (std::size_t i = 0, used = (row.count - 1) % hn::Lanes(words) + 1; i < row.count;
           i += std::exchange(used, hn::Lanes(words))) {
        const Opened synapses = open(first + i * bytes);
        take(used, synapses.targets + hn::Set(words, first_target), synapses.delays, sent, synapses.weights);
      }
    }
  });
}

}  // namespace spikemux::sim::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
