#include "launch/conversion/earlier_merges.hpp"

#include <algorithm>
#include <array>

#include "simulator/model/branches/copy_mark.hpp"
#include "simulator/model/document/document_difference.hpp"

namespace spikemux::conversion {
namespace {

using Stimuli = std::vector<toml::table*>;

bool agree_in(std::string_view key, const toml::table* one, const toml::table* other) {
  return sim::are_equal(one->get(key), other->get(key));
}

/// A branch writes the `stream` of a stimulus that has moved.
bool are_alike(const toml::table* one, const toml::table* other) {
  bool is_equal = true;
  sim::visit_differences(*one, *other, [&](const std::string& key, auto&&...) {
    is_equal = is_equal && (key == "name" || key == "stream");
  });
  return is_equal;
}

/// By its name, or without one by its values.
bool is_among(const Stimuli& all, const toml::table* stimulus) {
  return std::ranges::any_of(all, [&](const toml::table* each) {
    return agree_in("name", each, stimulus) && (stimulus->contains("name") || are_alike(each, stimulus));
  });
}

bool lost_its_noise(const toml::table* given, const toml::table* ran, const Stimuli& now,
                    const Stimuli& fresh) {
  const auto has_noise_of = [](const toml::table* one, const toml::table* other, std::string_view key) {
    return agree_in("model", one, other) && agree_in(key, one, other);
  };
  return std::ranges::any_of(std::array{"stream", "draws"}, [&](std::string_view key) {
    if (agree_in(key, given, ran)) return false;
    return std::ranges::none_of(now, [&](const toml::table* each) { return has_noise_of(each, ran, key); }) &&
           std::ranges::any_of(fresh,
                               [&](const toml::table* each) { return has_noise_of(each, given, key); });
  });
}

}  // namespace

bool lost_a_set_stimulus(MergedTexts texts) {
  if (sim::have_one_mark(texts.origin, texts.file)) return false;
  const Stimuli given = sim::sections_of(texts.origins_file, "stimulus"),
                ran = sim::sections_of(texts.origin, "stimulus"),
                now = sim::sections_of(texts.branch, "stimulus");
  Stimuli fresh = sim::sections_of(texts.file, "stimulus");
  std::erase_if(fresh, [&](const toml::table* each) { return is_among(given, each); });
  for (std::size_t at = 0; at < given.size() && !fresh.empty(); ++at) {
    if (given.size() == ran.size() && lost_its_noise(given[at], ran[at], now, fresh)) return true;
    const auto has_it = [&](const Stimuli& all) {
      return std::ranges::any_of(all, std::bind_front(are_alike, given[at]));
    };
    if (has_it(fresh) && has_it(now) && !has_it(ran) && !is_among(ran, given[at])) return true;
  }
  return false;
}

}  // namespace spikemux::conversion
