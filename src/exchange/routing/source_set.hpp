// Some of one rank's sources, by index, in the smallest of four forms: all, runs, a list or a bitmap.
#pragma once

#include <algorithm>
#include <vector>

#include "spikemux/bytes.hpp"

namespace spikemux::routing {

class SourceSet {
 public:
  using Words = std::vector<std::uint32_t>;
  static constexpr std::uint32_t word_bits = 32;
  static Words empty_bitmap(std::uint32_t sources) { return Words((sources + word_bits - 1) / word_bits); }
  static void add_run(std::uint32_t first, std::uint32_t end, Words& bitmap);

  SourceSet() = default;
  SourceSet(Words bitmap, std::uint32_t sources);
  static SourceSet all() { return {Form::all, {}}; }
  static SourceSet read(ByteReader& reader, std::uint32_t sources);
  void write(ByteWriter& writer) const;

  bool is_all() const { return form_ == Form::all; }
  bool is_none() const { return form_ == Form::list && words_.empty(); }
  bool is_runs() const { return form_ == Form::runs; }
  bool contains(std::uint32_t index) const {
    if (form_ == Form::bitmap) return (words_[index / word_bits] >> index % word_bits & 1) != 0;
    if (words_.empty()) return is_all();
    const std::uint32_t* const word = last_word_up_to(index);
    return form_ == Form::list ? *word == index : (word - words_.data() + (*word <= index ? 1 : 0)) % 2 != 0;
  }
  std::uint64_t count(std::uint32_t sources) const;
  SourceSet merged(const SourceSet& other, std::uint32_t sources) const;
  std::size_t bytes() const { return sizeof(*this) + words_.capacity() * sizeof(Words::value_type); }
  friend bool operator==(const SourceSet&, const SourceSet&) = default;

 private:
  enum class Form : std::uint8_t { list, bitmap, all, runs };

  SourceSet(Form form, Words words) : words_(std::move(words)), form_(form) {}
  void add_to(Words& bitmap) const;

  /// Or else the first. A binary search without a branch to mispredict.
  const std::uint32_t* last_word_up_to(std::uint32_t index) const {
    const std::uint32_t* first = words_.data();
    for (std::size_t count = words_.size(); count > 1; count -= count / 2) {
      first += first[count / 2] <= index ? count / 2 : 0;
    }
    return first;
  }

  Words words_;  // for runs, where they begin and end, in turn
  Form form_ = Form::list;
};

}  // namespace spikemux::routing
