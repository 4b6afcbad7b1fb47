#include "simulator/engine/rows/row_index.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "simulator/engine/rows/row_words.hpp"

namespace spikemux::sim {
namespace {

unsigned length_bits_for(double longest) { return longest < 16 ? 4 : longest < 256 ? 8 : 0; }

}  // namespace

RowIndex::RowIndex(SourceId first_source, std::span<const std::uint32_t> lengths)
    : sources_{first_source, static_cast<SourceId>(first_source + lengths.size())},
      length_bits_(length_bits_for(std::reduce(lengths.begin(), lengths.end(), 0U, std::bit_or()))),
      synapses_(std::accumulate(lengths.begin(), lengths.end(), Slot{0})) {}

double RowIndex::predict_bytes(double sources, double mean_length) {
  const unsigned bits = length_bits_for(mean_length + 5 * std::sqrt(mean_length) + 2);
  return sources * sizeof(std::uint64_t) * (bits == 0 ? 1.0 : 1.0 * bits / all_length_bits);
}

std::size_t RowIndex::length_words() const {
  return with_row_words(length_bits_, [&](auto form) { return form.words(sources_.end - sources_.first); });
}

std::size_t RowIndex::bases() const {
  return with_row_words(length_bits_, [&](auto form) { return form.bases(sources_.end - sources_.first); });
}

void RowIndex::fill(std::span<const std::uint32_t> lengths, std::uint64_t* words) const {
  with_row_words(length_bits_, [&](auto form) { form.fill(lengths, words); });
}

void RowIndex::attach(const std::uint64_t* words, Slot first_slot) {
  words_ = words;
  bases_ = words + length_words();
  first_slot_ = first_slot;
}

Row RowIndex::row_of(SourceId source) const {
  const std::uint32_t nth = source - sources_.first;
  const RowExtent extent = with_row_words(length_bits_, [&](auto form) {
    const std::uint32_t word = nth / form.per_word;
    return form.find(words_[word], form.context(words_, bases_, word), nth % form.per_word);
  });
  return {first_slot_ + extent.first, static_cast<std::uint32_t>(extent.count), 0, source};
}

}  // namespace spikemux::sim
