#include "simulator/model/branches/unsure_pairs.hpp"

#include <algorithm>
#include <functional>
#include <iterator>
#include <map>
#include <set>

namespace spikemux::sim {
namespace {

/// A section's keys with their values, without its name. Each is a number, since thousands of sections may be
/// compared with each other. They ascend.
using Values = std::vector<std::size_t>;

class Numbering {
 public:
  std::vector<Values> values_of(const std::vector<toml::table*>& sections, bool with_times) {
    std::vector<Values> all;
    for (const toml::table* section : sections) {
      Values& values = all.emplace_back();
      for (const auto& [key, value] : *section) {
        if (key != "name" && (with_times || (key != "start" && key != "stop")))
          values.push_back(number_of(key, value));
      }
      // Of the parts of a split stimulus, the one that starts as before has a claim too.
      if (with_times && !section->contains("start")) values.push_back(number_of("start", default_start_));
      std::ranges::sort(values);
    }
    return all;
  }

 private:
  std::size_t number_of(std::string_view key, const toml::node& value) {
    auto& alike = seen_[{key, describe_value(&value)}];
    for (const auto& [other, number] : alike) {
      if (are_equal(other, &value)) return number;
    }
    return alike.emplace_back(&value, count_++).second;
  }

  std::map<std::pair<std::string_view, std::string>, std::vector<std::pair<const toml::node*, std::size_t>>>
      seen_;
  std::size_t count_ = 0;
  toml::value<double> default_start_{0.0};
};

Values shared_by(const Values& old, const Values& now) {
  Values shared;
  std::ranges::set_intersection(old, now, std::back_inserter(shared));
  return shared;
}

/// Starts with all edited sections in doubt, and settles those that have no rival among the others in doubt.
class Doubts {
 public:
  Doubts(const std::vector<toml::table*>& before, const std::vector<toml::table*>& now)
      : before_(before), now_(now) {
    Numbering numbering;
    old_values_ = numbering.values_of(before, true);
    timeless_ = numbering.values_of(before, false);
    new_values_ = numbering.values_of(now, true);
  }

  std::vector<SectionPair> among(const std::vector<SectionPair>& pairs,
                                 const std::vector<bool>& matters) const {
    std::vector<SectionPair> open, unedited;
    for (const SectionPair& each : pairs) {
      const bool is_unedited = each.before && each.now && are_equal(before_[*each.before], now_[*each.now]);
      (is_unedited ? unedited : open).push_back(each);
    }
    std::set<Values> wanted;  // by value, to take in their twins
    for (std::size_t at = 0; at < matters.size(); ++at) {
      if (matters[at]) wanted.insert(old_values_[at]);
    }
    const auto is_wanted = [&](const SectionPair& each) {
      return each.before && wanted.contains(old_values_[*each.before]);
    };
    const auto settle = [&](const auto& is_chosen) {
      const std::vector<SectionPair> others = open;
      return std::erase_if(
                 open, [&](const SectionPair& each) { return is_chosen(each) && is_sure(each, others); }) > 0;
    };
    // The order changes no result. It spares comparing thousands of others with each other.
    do {
      if (std::ranges::none_of(open, is_wanted)) return {};
    } while (settle(is_wanted) || settle(std::not_fn(is_wanted)));
    std::erase_if(unedited, [&](const SectionPair& each) { return !may_be_a_twin(each, open); });
    open.insert(open.end(), unedited.begin(), unedited.end());
    return open;
  }

 private:
  bool keeps_name(std::size_t before, std::size_t now) const {
    const toml::node* name = before_[before]->get("name");
    return name != nullptr && are_equal(name, now_[now]->get("name"));
  }

  bool have_one_model(std::size_t before, std::size_t now) const {
    return are_equal(before_[before]->get("model"), now_[now]->get("model"));
  }

  /// Whether a section that looks unedited may be another one in doubt, which had the same values.
  bool may_be_a_twin(const SectionPair& own, const std::vector<SectionPair>& open) const {
    return std::ranges::any_of(open, [&](const SectionPair& twin) {
      if (!twin.before || old_values_[*twin.before] != old_values_[*own.before]) return false;
      if (!keeps_name(*own.before, *own.now) || twin.now) return true;
      // Renumbering would have moved the name, and left its bearer in doubt.
      return own.before != own.now &&
             std::ranges::any_of(open, [](const SectionPair& each) { return each.now.has_value(); });
    });
  }

  bool is_sure(const SectionPair& own, const std::vector<SectionPair>& open) const {
    if (!own.before || !own.now) return false;
    const Values &old = old_values_[*own.before], &heir = new_values_[*own.now];
    const bool is_named = keeps_name(*own.before, *own.now);
    // Without a name, only their places tell twins apart.
    if (!is_named && std::ranges::count(old_values_, old) > 1 && (old != heir || own.before != own.now))
      return false;
    const Values shared = shared_by(old, heir);
    Values rivals;
    const auto is_rival = [&](std::size_t before, std::size_t now) {
      const Values &a = old_values_[before], &b = new_values_[now];
      if (old == heir) return a == b;
      // No number of shared values outweighs one that only the rival shares. A name breaks a tie, unless the
      // rival is unchanged.
      rivals.clear();
      std::ranges::set_intersection(a, b, std::back_inserter(rivals));
      if (rivals == shared ? is_named && a != b : std::ranges::includes(shared, rivals)) return false;
      return !is_named || have_one_model(before, now) || !have_one_model(*own.before, *own.now);
    };
    // Times do not tell which part of a split stimulus is the copy.
    const auto is_other_part = [&, kept = shared_by(timeless_[*own.before], heir)](std::size_t now) {
      return !is_named && old != heir && std::ranges::includes(new_values_[now], kept);
    };
    return std::ranges::none_of(open, [&](const SectionPair& other) {
      if (other.now == own.now) return false;
      return (other.now && is_rival(*own.before, *other.now)) ||
             (other.before ? is_rival(*other.before, *own.now) : is_other_part(*other.now));
    });
  }

  const std::vector<toml::table*>& before_;
  const std::vector<toml::table*>& now_;
  std::vector<Values> old_values_, new_values_;
  std::vector<Values> timeless_;  // old_values_ without start and stop
};

}  // namespace

std::vector<SectionPair> unsure_pairs(const std::vector<SectionPair>& pairs,
                                      const std::vector<toml::table*>& before,
                                      const std::vector<toml::table*>& now,
                                      const std::vector<bool>& matters) {
  return Doubts(before, now).among(pairs, matters);
}

}  // namespace spikemux::sim
