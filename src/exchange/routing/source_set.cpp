#include "exchange/routing/source_set.hpp"

#include <bit>
#include <functional>

namespace spikemux::routing {
namespace {

std::size_t count_bits(const SourceSet::Words& bitmap) {
  std::size_t count = 0;
  for (const std::uint32_t word : bitmap) count += std::popcount(word);
  return count;
}

}  // namespace

SourceSet::SourceSet(Words bitmap, std::uint32_t sources) {
  const std::size_t count = count_bits(bitmap);
  if (count == sources) {
    form_ = Form::all;
  } else if (count >= bitmap.size()) {
    form_ = Form::bitmap;
    words_ = std::move(bitmap);
  } else {
    words_.reserve(count);
    for (std::uint32_t i = 0; i < bitmap.size(); ++i) {
      for (std::uint32_t word = bitmap[i]; word != 0; word &= word - 1) {
        words_.push_back(i * word_bits + std::countr_zero(word));
      }
    }
  }
}

SourceSet SourceSet::read(ByteReader& reader, std::uint32_t sources) {
  const auto form = reader.get<Form>();
  if (form == Form::all) return all();
  Words words = reader.array<std::uint32_t>();
  const bool is_bitmap = form == Form::bitmap && words.size() == (sources + word_bits - 1) / word_bits;
  const bool is_list = form == Form::list && (words.empty() || words.back() < sources) &&
                       std::adjacent_find(words.begin(), words.end(), std::greater_equal{}) == words.end();
  if (!is_bitmap && !is_list) throw FormatError("a subscription is damaged");
  return {form, std::move(words)};
}

void SourceSet::write(ByteWriter& writer) const {
  writer.put(form_);
  if (!is_all()) writer.array(words_);
}

bool SourceSet::covers(double share, std::uint32_t sources) const {
  const std::size_t count = form_ == Form::bitmap ? count_bits(words_) : words_.size();
  return is_all() || static_cast<double>(count) >= share * sources;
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
  } else {
    for (const std::uint32_t index : words_) bitmap[index / word_bits] |= 1U << index % word_bits;
  }
}

}  // namespace spikemux::routing
