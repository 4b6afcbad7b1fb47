#include "exchange/routing/source_set.hpp"

#include <bit>
#include <functional>
#include <utility>

namespace spikemux::routing {
namespace {

/// A search among runs is slower than a look into a bitmap, so they must be smaller by this factor.
constexpr std::size_t runs_must_save = 2;

std::size_t count_bits(const SourceSet::Words& bitmap) {
  std::size_t count = 0;
  for (const std::uint32_t word : bitmap) count += std::popcount(word);
  return count;
}

/// A bit for each place where a run begins or ends.
SourceSet::Words edges_of(const SourceSet::Words& bitmap) {
  SourceSet::Words edges;
  edges.reserve(bitmap.size() + 1);
  std::uint32_t carry = 0;
  for (const std::uint32_t word : bitmap)
    edges.push_back(word ^ (word << 1 | std::exchange(carry, word >> (SourceSet::word_bits - 1))));
  edges.push_back(carry);
  return edges;
}

SourceSet::Words list_of(const SourceSet::Words& bitmap) {
  SourceSet::Words list;
  list.reserve(count_bits(bitmap));
  for (std::uint32_t i = 0; i < bitmap.size(); ++i) {
    for (std::uint32_t word = bitmap[i]; word != 0; word &= word - 1)
      list.push_back(i * SourceSet::word_bits + std::countr_zero(word));
  }
  return list;
}

}  // namespace

void SourceSet::add_run(std::uint32_t first, std::uint32_t end, Words& bitmap) {
  while (first < end) {
    const std::uint32_t bits = std::min(end - first, word_bits - first % word_bits);
    bitmap[first / word_bits] |= ~0U >> (word_bits - bits) << first % word_bits;
    first += bits;
  }
}

SourceSet::SourceSet(Words bitmap, std::uint32_t sources) {
  const std::size_t count = count_bits(bitmap);
  if (count == sources) {
    form_ = Form::all;
  } else if (const Words edges = edges_of(bitmap);
             runs_must_save * count_bits(edges) < std::min(count, bitmap.size())) {
    form_ = Form::runs;
    words_ = list_of(edges);
  } else if (count > bitmap.size()) {
    form_ = Form::bitmap;
    words_ = std::move(bitmap);
  } else {
    words_ = list_of(bitmap);
  }
}

SourceSet SourceSet::read(ByteReader& reader, std::uint32_t sources) {
  const auto form = reader.get<Form>();
  if (form == Form::all) return all();
  Words words = reader.array<std::uint32_t>();
  const bool is_bitmap = form == Form::bitmap && words.size() == (sources + word_bits - 1) / word_bits;
  const bool ascends = std::adjacent_find(words.begin(), words.end(), std::greater_equal{}) == words.end();
  const bool is_list = form == Form::list && ascends && (words.empty() || words.back() < sources);
  const bool is_runs =
      form == Form::runs && ascends && !words.empty() && words.size() % 2 == 0 && words.back() <= sources;
  if (!is_bitmap && !is_list && !is_runs) throw FormatError("a subscription is damaged");
  return {form, std::move(words)};
}

void SourceSet::write(ByteWriter& writer) const {
  writer.put(form_);
  if (!is_all()) writer.array(words_);
}

std::uint64_t SourceSet::count(std::uint32_t sources) const {
  if (form_ == Form::all) return sources;
  if (form_ != Form::runs) return form_ == Form::bitmap ? count_bits(words_) : words_.size();
  std::uint64_t count = 0;
  for (std::size_t i = 0; i < words_.size(); i += 2) count += words_[i + 1] - words_[i];
  return count;
}

SourceSet SourceSet::merged(const SourceSet& other, std::uint32_t sources) const {
  if (is_all() || other.is_none()) return *this;
  if (other.is_all() || is_none()) return other;
  Words bitmap = empty_bitmap(sources);
  add_to(bitmap);
  other.add_to(bitmap);
  return {std::move(bitmap), sources};
}

void SourceSet::add_to(Words& bitmap) const {
  if (form_ == Form::bitmap) {
    for (std::size_t i = 0; i < words_.size(); ++i) bitmap[i] |= words_[i];
  } else if (form_ == Form::runs) {
    for (std::size_t i = 0; i < words_.size(); i += 2) add_run(words_[i], words_[i + 1], bitmap);
  } else {
    for (const std::uint32_t index : words_) bitmap[index / word_bits] |= 1U << index % word_bits;
  }
}

}  // namespace spikemux::routing
