#include "simulator/engine/rows/row_index.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "spikemux/prefetch.hpp"

namespace spikemux::sim {
namespace {

constexpr unsigned all_length_bits = 48;
/// Words are asked for so many spikes ahead.
constexpr std::size_t word_lead = 48;

unsigned length_bits_for(double longest) { return longest < 16 ? 4 : longest < 256 ? 8 : 0; }

struct Extent {
  Slot first;
  std::uint32_t count;
};

}  // namespace

template <unsigned bits>
struct RowIndex::Form {
  static constexpr std::uint32_t per_word = all_length_bits / bits;
  static constexpr std::uint32_t longest = (1U << bits) - 1;
  static constexpr std::uint32_t words_per_base = std::bit_floor(UINT16_MAX / (per_word * longest));

  static std::size_t words(std::size_t sources) { return (sources + per_word - 1) / per_word; }
  static std::size_t bases(std::size_t sources) { return words(sources) / words_per_base + 1; }

  static void fill(std::span<const std::uint32_t> lengths, std::uint64_t* out) {
    Slot* bases = out + words(lengths.size());
    Slot next = 0;
    for (std::size_t word = 0; word < words(lengths.size()); ++word) {
      if (word % words_per_base == 0) bases[word / words_per_base] = next;
      std::uint64_t all = (next - bases[word / words_per_base]) << all_length_bits;
      for (std::size_t i = 0; i < std::min<std::size_t>(per_word, lengths.size() - word * per_word); ++i) {
        all |= std::uint64_t{lengths[word * per_word + i]} << i * bits;
        next += lengths[word * per_word + i];
      }
      out[word] = all;
    }
  }

  static Extent find(const std::uint64_t* words, const Slot* bases, std::uint32_t nth) {
    constexpr std::uint64_t ones = ~std::uint64_t{0} / ((1U << 2 * bits) - 1);  // one for each pair
    const std::uint64_t word = words[nth / per_word];
    const unsigned shift = nth % per_word * bits;
    const std::uint64_t rest = word >> shift, before = word - (rest << shift);
    const std::uint64_t pairs = (before & ones * longest) + (before >> bits & ones * longest);
    return {bases[nth / per_word / words_per_base] + (word >> all_length_bits) +
                (pairs * ones >> (64 - 2 * bits)),
            static_cast<std::uint32_t>(rest & longest)};
  }
};

template <>
struct RowIndex::Form<0> {
  static constexpr std::uint32_t per_word = 1;

  static std::size_t words(std::size_t sources) { return sources + 1; }
  static std::size_t bases(std::size_t /*sources*/) { return 0; }
  static void fill(std::span<const std::uint32_t> lengths, std::uint64_t* out) {
    *out = 0;
    std::inclusive_scan(lengths.begin(), lengths.end(), out + 1, std::plus(), Slot{0});
  }
  static Extent find(const std::uint64_t* words, const Slot* /*bases*/, std::uint32_t nth) {
    return {words[nth], static_cast<std::uint32_t>(words[nth + 1] - words[nth])};
  }
};

template <class Use>
auto RowIndex::with_form(Use use) const {
  return length_bits_ == 4 ? use(Form<4>()) : length_bits_ == 8 ? use(Form<8>()) : use(Form<0>());
}

RowIndex::RowIndex(SourceId first_source, std::span<const std::uint32_t> lengths)
    : sources_{first_source, static_cast<SourceId>(first_source + lengths.size())},
      length_bits_(length_bits_for(std::reduce(lengths.begin(), lengths.end(), 0U, std::bit_or()))),
      synapses_(std::accumulate(lengths.begin(), lengths.end(), Slot{0})) {}

double RowIndex::predict_bytes(double sources, double mean_length) {
  const unsigned bits = length_bits_for(mean_length + 5 * std::sqrt(mean_length) + 2);
  return sources * sizeof(std::uint64_t) * (bits == 0 ? 1.0 : 1.0 * bits / all_length_bits);
}

std::size_t RowIndex::length_words() const {
  return with_form([&](auto form) { return form.words(sources_.end - sources_.first); });
}

std::size_t RowIndex::bases() const {
  return with_form([&](auto form) { return form.bases(sources_.end - sources_.first); });
}

void RowIndex::fill(std::span<const std::uint32_t> lengths, std::uint64_t* words) const {
  with_form([&](auto form) { form.fill(lengths, words); });
}

void RowIndex::attach(const std::uint64_t* words, Slot first_slot) {
  words_ = words;
  bases_ = words + length_words();
  first_slot_ = first_slot;
}

Row RowIndex::row_of(SourceId source) const {
  const std::uint32_t nth = source - sources_.first;
  const Extent extent = with_form([&](auto form) { return form.find(words_, bases_, nth); });
  return {first_slot_ + extent.first, extent.count, 0, source};
}

RowSpike* RowIndex::look_up(std::span<const Spike> spikes, std::uint32_t first_id, RowSpike* rows) const {
  return with_form(
      [spikes, first_id, rows, index = *this](auto form) {  // a copy that the stores cannot alias
        const auto fetch = [&](Spike spike) {
          prefetch(index.words_ + (spike.source - index.sources_.first) / form.per_word);
        };
        RowSpike* out = rows;
        std::uint32_t id = first_id;
        const auto find = [&](Spike spike) {
          const std::uint32_t nth = spike.source - index.sources_.first;
          const Extent extent = form.find(index.words_, index.bases_, nth);
          *out = {{index.first_slot_ + extent.first, extent.count, id++, spike.source}, spike.step};
          out += extent.count != 0 ? 1 : 0;
        };
        const std::size_t lead = std::min(word_lead, spikes.size());
        std::ranges::for_each(spikes.first(lead), fetch);
        for (std::size_t i = lead; i < spikes.size(); ++i) {
          fetch(spikes[i]);
          find(spikes[i - lead]);
        }
        std::ranges::for_each(spikes.last(lead), find);
        return out;
      });
}

}  // namespace spikemux::sim
