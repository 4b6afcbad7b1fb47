#include "exchange/tables/lookup/directories.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "exchange/tables/lookup/bit_string.hpp"
#include "spikemux/prefetch.hpp"

namespace spikemux::tables {
namespace {

constexpr std::uint32_t keys_per_word = 8;
/// At most, on average. Few buckets then hold more keys than a word.
constexpr double places_per_bucket = 3.5;

unsigned bucket_bits_for(double range, double places) {
  const double sources = std::clamp<double>(range * places_per_bucket / places, 1, directory_step);
  return std::bit_width(static_cast<unsigned>(sources)) - 1;
}

/// Has the top bit set in each of the first `length` bytes at `keys` that equals `key`.
std::uint64_t equal_keys(const std::uint8_t* keys, std::uint32_t length, std::uint8_t key) {
  constexpr std::uint64_t ones = 0x0101010101010101;
  constexpr std::uint64_t low_bits = 0x7f * ones;
  static constexpr auto top_bits = [] {
    std::array<std::uint64_t, keys_per_word + 1> by_length{};
    for (std::size_t i = 1; i < by_length.size(); ++i) by_length[i] = by_length[i - 1] << 8 | 0x80;
    return by_length;
  }();
  std::uint64_t word = 0;
  std::memcpy(&word, keys, sizeof word);
  const std::uint64_t difference = word ^ (key * ones);
  return ~(((difference & low_bits) + low_bits) | difference) & top_bits[length];
}

/// Narrows a bucket's places down to the spike's own.
void narrow(Match& match, const std::uint8_t* keys) {
  const auto key = static_cast<std::uint8_t>(match.source);
  const std::uint32_t first = match.first;
  if (match.end - first > keys_per_word) [[unlikely]] {
    const auto found = std::equal_range(keys + first, keys + match.end, key);
    match.first = static_cast<std::uint32_t>(found.first - keys);
    match.end = static_cast<std::uint32_t>(found.second - keys);
    return;
  }
  // If no key is equal, the places end before they begin.
  const std::uint64_t equal = equal_keys(keys + first, match.end - first, key);
  match.first = first + static_cast<std::uint32_t>(std::countr_zero(equal | std::uint64_t{1} << 63)) / 8;
  match.end = first + static_cast<std::uint32_t>(std::bit_width(equal | 1)) / 8;
}

}  // namespace

// Either directory ends in a bucket or word that stays empty, for all sources outside the range.
KeyDirectory::KeyDirectory(SourceId lowest, std::uint64_t range, std::uint64_t places)
    : lowest_(lowest),
      bucket_bits_(bucket_bits_for(static_cast<double>(range), static_cast<double>(places))),
      buckets_((range >> bucket_bits_) + 2, RaggedEnd::thrifty),
      keys_(bucket_bits_ > 0 ? places + keys_per_word : 0, RaggedEnd::thrifty) {
  std::fill(buckets_.end() - 2, buckets_.end(), static_cast<std::uint32_t>(places));
}

void KeyDirectory::fill(SourceId first, std::span<const std::uint32_t> starts) {
  for (std::size_t i = 0; i + 1 < starts.size(); i += 1U << bucket_bits_) {
    buckets_[(first + i - lowest_) >> bucket_bits_] = starts[i];
  }
  for (std::size_t i = 0; i + 1 < starts.size() && bucket_bits_ > 0; ++i) {
    for (std::uint32_t place = starts[i]; place < starts[i + 1]; ++place)
      keys_[place] = static_cast<std::uint8_t>(i);
  }
}

// Each level is fetched for all spikes before any of them goes on to the next.
std::span<const Match> KeyDirectory::find(std::span<const Spike> spikes, Match* matches) const {
  const auto bucket_of = [buckets = buckets_.data(), lowest = lowest_, bits = bucket_bits_,
                          last = buckets_.size() - 2](Spike spike) {
    return buckets + std::min<std::size_t>((spike.source - lowest) >> bits, last);
  };
  const std::uint8_t* keys = bucket_bits_ > 0 ? keys_.data() : nullptr;
  Match* end = matches;
  for (const Spike spike : spikes) {
    const std::uint32_t* bucket = bucket_of(spike);
    *end = {spike.step, spike.source, bucket[0], bucket[1]};
    if (keys != nullptr) prefetch(keys + bucket[0]);
    end += keys != nullptr || bucket[0] < bucket[1] ? 1 : 0;
  }
  if (keys == nullptr) return {matches, end};

  end = matches;
  for (Match match : std::span(matches, spikes.size())) {
    narrow(match, keys);
    *end = match;
    end += match.first < match.end ? 1 : 0;
  }
  return {matches, end};
}

double KeyDirectory::bytes_for(double range, double places) {
  const unsigned bucket_bits = bucket_bits_for(range, places);
  return range / (1U << bucket_bits) * sizeof(std::uint32_t) + (bucket_bits > 0 ? places : 0);
}

BitDirectory::BitDirectory(SourceId lowest, std::uint64_t range)
    : lowest_(lowest), words_(range / sources_per_word + 1, RaggedEnd::thrifty) {}

bool BitDirectory::fill(SourceId first, std::span<const std::uint32_t> starts) {
  std::uint32_t all_counts = 0;
  for (std::size_t i = 0; i + 1 < starts.size(); i += sources_per_word) {
    std::uint32_t bits = 0;
    for (std::uint32_t bit = 0; bit < sources_per_word; ++bit) {
      const std::uint32_t count = starts[i + bit + 1] - starts[i + bit];
      bits |= count << bit;
      all_counts |= count;
    }
    words_[(first + i - lowest_) / sources_per_word] = {bits, starts[i]};
  }
  return all_counts <= 1;
}

std::span<const Match> BitDirectory::find(std::span<const Spike> spikes, Match* matches) const {
  const auto word_of = [words = words_.data(), lowest = lowest_, last = words_.size() - 1](SourceId source) {
    return words + std::min<std::size_t>((source - lowest) / sources_per_word, last);
  };
  for (const Spike spike : spikes) prefetch(word_of(spike.source));
  Match* end = matches;
  for (const Spike spike : spikes) {
    end->step = spike.step;
    end->source = spike.source;
    end += word_of(spike.source)->bits >> spike.source % sources_per_word & 1;
  }
  for (Match& match : std::span(matches, end)) {
    const Word word = *word_of(match.source);
    match.first = word.first_place + count_bits(word.bits & ~(~0U << match.source % sources_per_word));
    match.end = match.first + 1;
  }
  return {matches, end};
}

}  // namespace spikemux::tables
