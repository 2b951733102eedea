/**
 * The HTTP interface and the console, tested on real processes. Most tests share one {@code
 * Published} cluster; {@code LifetimeTest} breaks one of its own. Every call goes through a {@code
 * Caller}, which holds the reply to the OpenAPI {@code Description}. {@code Chromium} is the
 * browser.
 */
package org.crosscut.webtest;
